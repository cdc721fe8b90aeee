# clients-1211: a job that Ctrl-Z had stopped in `vp attach` was run again

Its script's node failed, and the next attempt ran though nobody had continued the job.

**Found by** an independent test of the clients.

**Cause.** Ctrl-Z's stop is hidden from parents, and so was hidden from the job's record too.

**Fix.** A detached job's first process records it. The SIGCONT of `fg`, or that for a client that has gone, clears it even if that process has been lost.

**Test.** `job-stopped-in-attach-is-not-run-again-until-fg`.

**Cost.** `fg` reads the job's record after its signal. If every process has been lost, and the stopped client is then killed, the job waits for `vp kill -s CONT`.
