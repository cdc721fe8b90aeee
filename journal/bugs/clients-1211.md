# clients-1211: a job that Ctrl-Z had stopped in `vp attach` was run again

Its script's node failed, and the next attempt ran though nobody had continued the job.

**Found by** an independent test of the clients.

**Cause.** Ctrl-Z's stop is hidden from parents, and so was hidden from the job's record too.

**Fix.** A detached job's first process records it. The SIGCONT of `fg`, or that for a client that has gone, clears it even if that process has been lost.

**Test.** `job-stopped-in-attach-is-not-run-again-until-fg`.

**Cost.** `fg` reads the job's record after its signal.

**Also mended.** If every process had been lost, and the stopped client was then killed, the job waited for `vp kill -s CONT`. That client is now [looked for](clients-1405.md): `lost-job-is-run-again-once-its-stopped-attach-is-killed`.
