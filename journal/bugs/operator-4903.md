# operator-4903: a retried job waits half an hour for a machine that has only its log

It used to be run again on another machine after a minute.

**Found by** an independent test of the mend of [operator-3010](operator-3010.md), which brought it.

**Cause.** `JobService::run_again` (`daemon/job_service.cc`) has one patience for a job that can run only at home, and for one that has only its output there.

**Fix.** That mend was undone.

**Test.** `retried-job-with-only-its-log-on-a-lost-machine-is-run-again`.

Since [a local place is always the submitting machine's](../local-places.md), such an attempt waits for that machine on purpose, and says so. Its case is now `retried-job-waits-for-the-machine-that-has-its-log`.
