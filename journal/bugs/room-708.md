# room-708: a need that is on two nodes can keep its room for ever

A move that fails halfway leaves a need on two nodes. If both then asked the matcher to move it, the second wish replaced the first, which was never answered.
That node kept the need's cores after its last process had ended, until the matcher changed.

**Found by** seed 1655303084 of `EndingsUnderFaults.EveryFrameIsDeliveredAndNoTwoAttemptsOverlap`.

**Fix.** The matcher keeps a wish for each node. The test is `Churn.TwoNodesThatWantOneNeedMovedAreBothAnswered`.
