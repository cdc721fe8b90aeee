# operator-1207: a retry got no more memory while the large node was drained

The frame was tried again with the memory that it had outgrown, and failed for good.

**Found by** an independent test of the operator's tools.

**Cause.** The doubled memory was cut to the largest open node's.

**Fix.** It is cut to the largest known node's, as a need is judged when it is queued.

**Test.** `retry-gets-more-memory-though-the-large-machine-is-drained`.
