# operator-4204: an empty etcd disk founds an empty database in a restored store, and all statuses are lost

Found by an independent test of the operator's tools.

One machine was gone, so a snapshot was restored on the other two, and both were vouched for. The replacement started together with them. Once it was the leader and the others had rebooted in turn, `vp wait` said "no such job".
No vouching is needed if the third machine dies just as the restored store starts.

**Cause.** What is left of [operator-2300](operator-2300.md). The empty member has heard another wait, and its seat has never run, so it takes itself for the last founder (src/cli/guard/guard.cc:225, seat.cc:47-49). `join_restored_members` does not stop it, since the others are no longer just restored. A founder's log matches the restored one, so it is never sent the database.

**Fix.** An empty member is a founder only if every member that it has heard had no log either. Otherwise it joins as a learner, which is sent the database.

**Tests.** `status-survives-a-new-etcd-machine-after-a-restore-on-the-other-two` and `status-survives-an-empty-disk-for-the-member-that-never-ran-after-a-restore`.
