# operator-1211: a rush need that waited for a busy node kept a licence idle

Another user's comp waited for it beside idle nodes.

**Found by** an independent test of the operator's tools.

**Cause.** An idle claim never passed to a lower priority.

**Fix.** A claimant that no node could run, even without lower work, waives its claim at each tick, until any room is released. To waive every idle claim would let lower work take the node and the licence in turn for ever.

**Cost.** The rush need may then wait for that lower frame's end, unless it can evict it.

**Test.** `licence-that-a-rush-job-cannot-use-goes-to-lower-work`.
