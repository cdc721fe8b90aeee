# core-2204: a stopped job was run again when a deadline ended its script

Nobody had continued it.

**Found by** an independent test of the core.

**Cause.** A deadline follows its SIGTERM with SIGCONT, and the job's record took that for a user's.

**Fix.** What a deadline does changes nothing of that record.

**Test.** `stopped-job-that-a-deadline-ends-is-not-run-again`.
