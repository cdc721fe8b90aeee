# clients-1012: a kill said "no such process" while the coordinators paused

Found by an independent test of the clients. The job's second attempt was running, and was killed a moment later.

**Cause.** After a second without the ledger, the first attempt's answer was given.

**Fix.** A kill of a job that has found no process waits 10 s more for the ledger, and then fails retryably.

**Tests.** `kill-of-a-rerun-job-is-no-false-no-while-coordinators-pause`, `Rerun.EverySignalFindsTheLatestAttemptThoughTheCoordinatorsPause`.
