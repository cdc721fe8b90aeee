# clients-1007: most signals did not follow a job to its latest attempt

Found by an independent test of the clients. `vp kill -s 0 --job J` and SIGUSR1 gave "no such process" for a job that had been run again.

**Cause.** Only signals that bear on reruns read the record.

**Fix.** `JobKills` follows for every signal that finds no process.

**Tests.** `every-signal-follows-a-job-to-its-latest-attempt`.
