# room-709: part of an attempt can outlive it, after two drains

A move that fails halfway sends back what has arrived. If the source is draining, the need stays on both nodes, which know of each other and end it together.
Either part could then move to a third node, of which the other knew nothing. An eviction ended only the first part, and the next attempt ran beside the second.

**Found by** seed 2363762005 of `EndingsUnderFaults.EveryFrameIsDeliveredAndNoTwoAttemptsOverlap`.

**Fix.** A part moves only to the rest of its need. A node tells the other when it has none left, and the need may then go anywhere again. The tests are `PartedNeed.*`.
The cost is that neither part moves while both nodes drain. A deadline ends the need as it ends any that cannot move.

**A sibling** (seed 2758760254). A process that was sent back, and ended within 20 ms, was not seen to return. `vp migrate` waited 10 s, and said that it had moved. Its arrival is now noted. The test is `MovingNeed.*`.

**Another** (seed 2108495305). One of the two nodes failed, and the next attempt began 0.6 ms before the other had the view and ended its part. `need` now first sends the job a null signal, if the lost attempt had moved.
That returns only when each of the job's nodes has the view.

**Rejected by reasoning: to tell each node of the third.** Both parts can move at once, and the news then reaches nodes that have forgotten the need.
