# operator-3002: a late server of groups costs a retried job its groups and its account

If groups cannot be looked up just as a `--retry` job is run again, it loses them, and one in a group's account is not run again.

**Found by** an independent test of the operator's tools.

**Cause.** `daemon/present_rights.cc:79` believes one `getgrouplist`, which reports no failure of its sources. By reading, the shortened list is stored in the next plan, so no automatic attempt gets the groups back.

**Fix.** As for [operator-3001](operator-3001.md), with 5 minutes, since the job can run without the group.

**Test.** `retried-job-keeps-its-group-though-that-is-late-after-a-power-cut`.

**Cost.** After a power cut, the job of a user who has really left a group starts up to 5 minutes late.
