# operator-5205: a new store never starts if the power fails as its second member begins

Found by an independent test of the mend of [operator-4208](operator-4208.md).

A new farm's etcd stays down if the power fails when its second member has made its log but written no entry.

**Cause.** That member passes for a seconder, so the first waits in `compare_with_waiters`. `is_cut_off_founder` (`cli/guard/guard.cc:237`) holds only if both others are blank, and the first has its founding entries.

**Fix.** [Founding and restoring are commands](../restoring-etcd.md). All three keep their order to found until there has been a leader, and begin afresh.

**Test.** `new-store-starts-though-the-power-fails-as-its-second-member-begins`.
