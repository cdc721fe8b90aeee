# clients-2300: an ended job's short counts were `exact`

A job ended with two failed frames, and the coordinators died while a worker lived on. `vp jobs` then said 0 failed, and `exact`.

**Found by** an independent test of the mends to 0.3.0.

**Cause.** A new coordinator closed the record once the survivors had closed their shares. It could not know that other nodes had had any.

**Fix.** Only a coordinator that [knows every node with a share](../proof-of-counts.md) closes the record.

**Test.** `ended-jobs-short-counts-are-not-exact-after-the-coordinators-fail`, and in the simulator `Progress.ExactCountsAreRightWhicheverNodesFailAsTheJobEnds`.

**Cost.** At a change of seats, each witness sends each coordinator a list of nodes for each job that has needs. Two messages have new fields.
