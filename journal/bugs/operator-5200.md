# operator-5200: an empty etcd disk founds an empty database beside a member that waits to join

Found by an independent test of the mend of [operator-4204](operator-4204.md). **Open.**

If a snapshot is restored on one etcd member, and the member that seconds it loses its disk just then, that one comes back without the snapshot's data and answers that it does not exist.

**Cause.** The empty member cannot hear the running source. It is ahead of the joining one by its URL alone, so `compare_with_waiters` (`cli/guard/guard.cc:233`) starts it as a founder. A founder's log matches the restored one, so it is never sent the database.

**Fix.** A member with no log does not start beside one that is joining, and the store then waits for the operator. That alone changed nothing, since a member that had begun to join still told the others its old standing. It now reads its disk again.

**Test.** `restored-data-survives-an-empty-disk-beside-a-member-that-waits-to-join`.

**Still open.** No data is lost now, but the store should come back by itself, and only waits. That case accepts the wait.
`store-restored-on-one-member-returns-though-its-seconder-loses-its-disk` does not, and is expected to fail. The source runs, and answers no roll call.
One empty member is joining and the other has forgotten that it was the seconder, so each waits for the other to run.

Its set-up does not race. The empty members find an `etcd` on their `PATH` that waits before it runs the real one, so the seconder always loses its disk after the source has begun and before it has any data.
