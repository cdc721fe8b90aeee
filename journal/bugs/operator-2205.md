# operator-2205: with two empty etcd disks, the store does not return by itself

Found by an independent test of the operator's tools. **Open.**

**Cause.** A learner is admitted by a write, which needs a majority.

**Why it waits.** A record is confirmed once any two members have it, so the one that is left may lack some. Going on from it unasked could answer "no such job" wrongly, and would overrule an operator who still has one of the other disks.
The guide now gives the way out, which `store-comes-back-from-the-one-disk-that-is-left` follows.

**Test.** `store-returns-when-two-members-have-empty-disks`.
