# night-1313: a job that `vp kill PID` had ended came back

A stopping daemon had ended one of its frames earlier, and its script exited from a trap.

**Found by** an independent test of the mends to retries.

**Cause.** `JobRecord::is_lost` took any exit for "ran its course", and any death by a signal for "was cancelled".

**Fix.** The first process's status now comes with whether anybody else had told it to end.

**Cost.** A field in the job's record.

**Test.** `cancelled-job-does-not-come-back-for-an-earlier-loss`.
