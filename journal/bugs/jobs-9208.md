# jobs-9208: a signal missed a job's other attempts

`vp kill -s USR1 --job` gave 0, and reached only one of two overlapping attempts.

**Found by** an independent test of the core.

**Cause.** The record was read only if the named attempt had no process.

**Fix.** It is read for every such signal to a job. If the ledger does not answer in 11 s, the outcome is unknown.

**Cost.** Such a signal is delivered to the named attempt as soon as before, but its answer waits for the ledger.

**Test.** `signal-to-a-job-reaches-all-its-overlapping-attempts`.
