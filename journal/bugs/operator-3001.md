# operator-3001: a late server of accounts ends every retried job after a power cut

If the farm is back from a power cut before its server of accounts, `--detach --retry` jobs are not run again: their users are taken for removed.

**Found by** an independent test of the operator's tools.

**Cause.** `daemon/present_rights.cc:81` takes one "not found" for a removal, and `Reruns::start` then calls the attempt off for good. `os/accounts.cc` also takes `ENOENT`, which a name service that is down may give, for "not found". A missing mount is waited for, and an account is not.

**Fix.** A coordinator that has started since the job did believes "no such user" only once it is an hour old. Until then the attempt waits.

**Test.** `retried-job-goes-on-though-its-users-account-is-late-after-a-power-cut`.

**What is left.** A server of accounts that fails under a coordinator that has long run still looks like a removal, and `vp resume` is then needed. Nothing says why the attempt waits.
