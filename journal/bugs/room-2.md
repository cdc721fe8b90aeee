# room-2: a need for a whole large node was starved once there were three users

Two users kept one-core frames waiting for a node of 64 cores, and a third user's `need -c 64` never started.

**Found by** an independent review of version 0.2.0 (f0d7619).

A node is kept for a user who is behind by 0.3 fair shares for each need in the way, but nobody can be behind by more than 12. So a node with more than about 40 needs was never kept.

No more than two thirds of the greatest lag is now asked for.

The tests are `Turns.ANeedForAWholeLargeNodeIsNotStarvedByTwoUsers` and the case `whole-node-need-is-not-starved-by-two-users`.

Nodes with more than 26 needs in the way are kept sooner than before, and kept cores stand idle.
