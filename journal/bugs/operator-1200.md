# operator-1200: an etcd disk from before a restore made confirmed records vanish

Found by an independent test of the operator's tools.

All members were put back from Monday's copies, and later one alone from Tuesday's. Jobs confirmed since then gave "no such job".

**Cause.** The guard took any log under the member's ID for a prefix of the others'. This one was of the abandoned history, with the same terms and indexes, so Raft saw no conflict and the databases differed for good.

**Fix.** Beside two running members, one that cannot prove its disk gives it up and joins as a learner. The change of leader that let it keep its log is gone.
This reverses a choice in [old-disks.md](../old-disks.md). Comparing the databases was rejected: only a running etcd gives its hash, and that one votes.

The same copy can still do harm if another member is waiting too: [operator-1100](operator-1100.md).

**Tests.** `status-survives-one-etcd-disk-from-before-a-restore` and `status-survives-one-etcd-disk-with-a-longer-log-from-before-a-restore`.

**Cost.** After a reboot a member copies the whole database, and the store needs both others until it has. etcd refuses a new member for 5 s after another has connected,
so new plans set `strict-reconfig-check` to false. An older `etcd.json` has that wait.
