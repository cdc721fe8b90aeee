# operator-5200: an empty etcd disk founds an empty database beside a member that waits to join

Found by an independent test of the mend of [operator-4204](operator-4204.md).

If a snapshot was restored on one etcd member, and the member that seconded it lost its disk just then, that one came back without the snapshot's data, and answered that it did not exist. A first mend made the store wait for ever instead.

**Cause.** The guard inferred a founding from an empty disk, and kept the plan of a restore only on the seconder's disk.

**Fix.** [Founding and restoring are commands](../restoring-etcd.md). There are no seconders, and an empty disk founds nothing. A snapshot is restored on each member, and again on one that has lost it.

**Test.** `restored-data-survives-an-empty-disk-beside-a-member-that-waits-to-join`, `restored-store-returns-when-a-member-that-lost-its-disk-is-restored-again`.
