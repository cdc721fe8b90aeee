# operator-1201: etcd members restored from different snapshots disagreed for good

Found by an independent test of the operator's tools.

Each member was restored from its own `etcdctl snapshot save`. Records confirmed afterwards vanished under another leader.

**Cause.** A restore gives every member the same log, whatever its database holds, and the guard compared only logs.

**Fix.** Of members that are just restored, only the last by URL starts on its data, once it sees both others wait. The second cuts its log back to its ID, elects the first, and is sent its database. The third joins as a learner.

Starting the second with an empty folder failed: etcd will not join a cluster that has not yet had a leader to decide its version.

**Tests.** `status-survives-etcd-members-restored-each-from-its-own-backup`.

**Cost.** The snapshot that counts need not be the newest of the three.
