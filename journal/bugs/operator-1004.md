# operator-1004: with etcd full, the loss of one coordinator froze every process

Found by an independent test of the operation of 0.3.0.

The guide says that processes run on.

**Cause.** Without the word of all coordinators a mandate needed a write, which a full etcd refuses.

**Fix.** The coordinator then asks the store to confirm the view. A plain read would not do, since a paused member of etcd 3.4 can answer from the past. So it deletes a key that never exists, which goes through the log
and is allowed when full, and reads the view at the revision of that answer. This proves what the write did, that the view stood at a moment after the question, so `models/lease.pml` is unchanged.

The guard had the same mistake, and kept a member out of a full store. It now uses that deletion too.

**Tests.** `processes-run-on-while-etcd-is-full-though-a-coordinator-is-lost`.

**Cost.** Two more requests for each proof, while the store is full.
