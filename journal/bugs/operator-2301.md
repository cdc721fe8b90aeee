# operator-2301: a snapshot that is restored on one etcd member alone does not bring the store back

Found by an independent test of the mend of [operator-1201](operator-1201.md).

The other two members started empty. They founded a blank store, the restored one gave up its database, and `vp cluster up` gave 0.

**Cause.** An empty member started as soon as it saw one other that was empty.

**First step.** The first founder must have seen both others wait, empty. So nothing was lost, but the store stayed down.
A first version failed now and then: a look at whether a member was running counted as having heard its answer, so the restored one started too soon.

**Fix.** The roll call tells each disk's voters. One empty member writes a log with no entries under the ID by which the restored one knows it, elects that one, and is sent its database. The third joins as a learner.

**Rejected.** `force-new-cluster` would confirm records on a single disk until a second member had joined.

**Tests.** `status-survives-a-restore-on-one-etcd-member-alone` and `backup-that-is-restored-on-too-few-members-is-not-lost`.

**Cost.** The roll call's answer has more fields.
