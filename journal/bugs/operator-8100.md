# operator-8100: a coordinator's drain outlasted its deadline

`vp drain --deadline 3` took 28 s, on a node that had been the first coordinator for 1.5 s, 80 s earlier.

**Found by** the promise check (P177). Earlier runs had shown late drains with no known cause.

**Cause.** The first coordinator adopts the scratch folder of every listed job of a dead node, ended ones too, and removes them one at a time, at about 8 ms each.
A drain waits until its node is removing no folder, so it waited for that whole backlog, though the node had left its seat and its successor had adopted the same jobs.

**Fix.** A node removes adopted folders only while it is the first coordinator. It keeps the backlog, in case it takes the seat again. To drop the backlog was rejected, since a listing that was under way would mark those jobs as adopted again.

**Test.** `ScratchFoldersTest.ADrainingCoordinatorLeavesADeadNodesFoldersToItsSuccessor`. A case with 1,500 jobs on real machines passed without the fix, since its backlog was gone too soon, and was not kept.

**Left.** Where no other node can take the seat, the drain still waits.
