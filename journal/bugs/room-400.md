# room-400: queued frames stayed scattered after a drain was called off

A dispatcher with a socket could not move, so the drain of its node was called off. Another node's failure then killed 9 of its 40 frames that had never begun.

**Found by** an independent test of room and drains.

**Cause.** A queued process followed its parent only when the parent moved. The drain moved the frames, and the parent stayed.

**Fix.** A queued process that leaves a draining node forgets which node it last followed its parent to. While its parent's node is draining it is noted, and it is woken to follow once a view has settled in which that is over.
Until then it is on another node than its parent, as a drain demands.

**Test.** `queue-returns-to-its-parent-after-a-drain-is-called-off`.
