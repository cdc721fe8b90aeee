# operator-3306: one damaged etcd disk can replace two whole ones after a power cut, and a status is lost

Found by an independent test of the mend of [operator-2212](operator-2212.md), which brought it.

One bit was wrong in one member's log, and one in a job's key in its database. `vp cluster up` gave 0, and `vp wait` said "no such job". Both whole disks had been overwritten.

**Cause.** As for operator-3303 (src/cli/guard/standing.cc:19). `etcdctl snapshot status` checks the pages' structure, but not what they hold.

**Fix.** One torn disk counts as the least beside two whole ones, which have every confirmed record between them. Beside a learner too, it gives way to a whole log that goes as far. One whose log has a bad record counts as lost, and seeds nobody.

**Tests.** `status-survives-one-damaged-etcd-disk-beside-two-whole-ones` and `status-survives-one-damaged-etcd-disk-beside-a-learner`.
