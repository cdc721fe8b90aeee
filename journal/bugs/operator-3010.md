# operator-3010: a retried job is given up if its own machine is a minute late

A `--retry` job that was given a file on one machine's own disk is not run again if that machine takes over a minute to come back.

**Found by** an independent test of the operator's tools.

**Cause.** `patience_with_home` (`daemon/job_service.cc`) is 60 s, which is less than many servers take to boot. After it the refusal is final.

**Tried, and undone.** A wait of 30 minutes ([the patch](../paths/half-an-hour-for-a-jobs-own-machine.patch)) was only a longer bound, and brought [operator-4900](operator-4900.md) and [operator-4903](operator-4903.md).

**Fix.** There is no limit. [A local place is always the submitting machine's](../local-places.md), and a process that needs it waits, and says so.

**Test.** `retried-job-goes-on-though-its-own-machine-boots-a-minute-later`.
