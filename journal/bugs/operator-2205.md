# operator-2205: with two empty etcd disks, the store does not return by itself

Found by an independent test of the operator's tools. **Open.**

**Cause.** A learner is admitted by a write, which needs a majority.

**Why it waits.** A record is confirmed once any two members have it, so the one that is left may lack some. Going on from it unasked could answer "no such job" wrongly, and would overrule an operator who still has one of the other disks.
The guide now gives the way out, which `store-comes-back-from-the-one-disk-that-is-left` follows.

**Test.** `store-returns-when-two-members-have-empty-disks`.

**Why no fix keeps the promises.** Take two runs. In one, the survivor has every record. In the other it is cut off for a moment, the other two confirm a job or a revocation, and then lose their disks.
All three disks and all that the guards hear are the same in both, even if the survivor led until the cut. A store that returns in the first answers "no such job", or honours the revoked ticket, in the second.
To confirm records on all three would mend it, but the store would then stop with any one member.

**An independent reading of the argument.** It holds. The contract promises progress only with a majority of etcd, and has a member with an empty disk catch up before it votes. The survivor cannot prove that it has every confirmed record, so to wait for the operator is right.
