# operator-1209: `vp limit --memory` could not mend a `-m` that no node has

The resumed job failed as before.

**Found by** an independent test of the operator's tools.

**Cause and fix.** Those of [operator-1208](operator-1208.md).

**Test.** `lower-memory-limit-mends-frames-that-ask-for-too-much`.
