# night-2702: a job that is continued during a drain's deadline is not run again

Found by an independent test of the mend of [core-2204](core-2204.md), which has caused it.

**Cause.** By reading: the deadline has continued its processes but not its record, so the user's SIGCONT changes neither.
That mend stays, since it covers every deadline of a stopped job, and this needs a SIGCONT between the deadline's two signals.

**Fix.** A SIGCONT to a job whose record says "stopped" looks at the first process afterwards. If that runs, it continues the record itself.

**Test.** `job-that-is-continued-during-a-deadline-is-run-again`.
