# operator-1209: `vp limit --memory` cannot mend a `-m` that no node has

`vp limit --memory` cannot mend a `-m` that no node has.

**Found by** an independent test of the operator's tools.

**Cause,** from reading. `room/room.cc:157`, likewise.

**Open.** No fix has been tried. It is shown by `lower-memory-limit-mends-frames-that-ask-for-too-much`.
