# membership-81: two crashes in a row could hide an orphan's loss, and leave a job with status 0 and no word

**How it showed.** Nodes crashed 1 to 3.5 s apart, under jobs whose first process had exited 0 and left a child that never exits. In 11 of 200 simulated runs, one of those jobs ended with no notice. This is a sibling of core-61.

**Found by** [a second reading of the fixes to membership](../readings/membership.md).

**Cause.** Twice, one node alone knew that an orphan might be lost, and would say so only in a settled view:

- it had sent the orphan to a node that was dead, and had told the coordinators that it no longer had it;
- the job's first process had exited there, and could not reach a child whose node was dead.

If that node crashed too before a view settled, nobody knew.

**Fix.** A node now counts such an orphan as its own until it has landed, or until the first process's children have heard (`change_orphan_count`). So the coordinators tell of that node's loss.

**Test.** `NoJobEndsBeforeItsLossIsToldOfWhileOneNodeAfterAnotherFails` in `tests/ledger`. Seed 21 shows the first cause, and seed 53 the second.

**Cost.** No message is changed. The source of an orphan's move that dies in the few round trips before it hears of the landing is blamed, though the orphan may live. The job's status is not affected.
