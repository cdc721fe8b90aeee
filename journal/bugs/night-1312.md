# night-1312: so does one that is lost

So does one that is lost.

**Found by** an independent test of the mends to retries.

**Cause,** from reading. kernel.cc `has_orphaned_need`, `find(holder) == nullptr`.

**Open.** No fix has been tried. It is shown by `finished-shot-succeeds-though-a-frames-leftover-is-lost`.
