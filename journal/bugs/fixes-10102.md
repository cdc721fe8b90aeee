# fixes-10102: a chunk that went on from its checkpoint failed for the frames that it had finished

All three pictures were whole, and the need failed since one was left as it was.

**Found by** an independent test of the fixes.

**Cause.** Each run was judged by its own changes alone.

**Fix.** An output counts if an earlier run with the same checkpoint wrote it, and this run has changed another.

**Tests.** `retried-chunk-goes-on-from-its-checkpoint`, and `Verdict` in the test `frames`.
