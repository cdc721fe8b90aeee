# clients-1008: closing the terminal after Ctrl-Z killed a detached job

Found by an independent test of the clients. Ctrl-Z in `vp attach`, and then closing the terminal, ended the job with 143.

**Cause.** bash sends its stopped jobs SIGHUP, SIGCONT and SIGTERM. `vp` was waiting to continue the job before it left, and passed on the SIGTERM meanwhile.

**Fix.** Once it has begun to leave, it passes on nothing.

**Tests.** `detached-job-outlives-a-hang-up-after-ctrl-z`.
