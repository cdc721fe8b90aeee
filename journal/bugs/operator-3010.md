# operator-3010: a retried job is given up if its own machine is a minute late

A `--retry` job that was given a file on one machine's own disk is not run again if that machine takes over a minute to come back.

**Found by** an independent test of the operator's tools.

**Cause.** `patience_with_home` (`daemon/job_service.cc`) is 60 s, which is less than many servers take to boot. After it the refusal is final.

**Fix.** The wait is 30 minutes. `vp resume`, whose user is waiting for the answer, keeps the old minute. The wait has a bound, since a machine that is late cannot be told from one that is gone, and `vp wait` must return.

**Test.** `retried-job-goes-on-though-its-own-machine-boots-a-minute-later`.

**Cost.** If the machine does not come back, the notice comes 29 minutes later than it did.
