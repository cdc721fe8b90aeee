# room-850: the notice of a retry names a healthy node

Node 3 crashed, and `vp run` said "a need was tried again after node failure (node 1)". **Found by** the promise check, seed 1410101, as P10.

A parent's table has both ends of a child's move, and `wait` gave the source. This attempt had been lost at the destination, before it had said that it was there.
An attempt that is ended because another part of it was lost also named the node where it was ended.

**Mended.** For node failure, `wait` gives whichever end is dead, and no node if neither is. The test is `Retry.NamesTheNodeThatFailed...`.
