# operator-1207: a retry got no more memory while the large node was drained

The frame was tried again with the memory that it had outgrown, and failed for good.

**Found by** an independent test of the operator's tools.

**Cause.** The doubled memory was cut to the largest open node's.

**Fix.** Nodes that are draining count too, unless they are transient. The first mend also counted those that are down, which was [wrong](night-1300.md).

**Test.** `retry-gets-more-memory-though-the-large-machine-is-drained`.
