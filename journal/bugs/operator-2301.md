# operator-2301: a snapshot that is restored on one etcd member alone does not bring the store back

Found by an independent test of the mend of [operator-1201](operator-1201.md). **Open.**

The other two members started empty. They founded a blank store, the restored one gave up its database, and `vp cluster up` gave 0.

**Cause.** An empty member started as soon as it saw one other that was empty.

**Done so far.** The first founder must have seen both others wait, empty. So nothing is lost, and the empty members say that they need the snapshot too, as the guide does.
A first version failed now and then: a look at whether a member was running counted as having heard its answer, so the restored one started too soon.

**What is left.** The store should come back from the one. That member would have to start with `force-new-cluster`, and the others to join beside a single voter, which `prepare_seat` does not allow.

**Tests.** `backup-that-is-restored-on-too-few-members-is-not-lost` passes. `status-survives-a-restore-on-one-etcd-member-alone` is expected to fail.
