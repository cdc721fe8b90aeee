# operator-2212: etcd's folders that were copied while it ran lose later records

Found by an independent test of the operator's tools.

A backup took `wal` before `snap`. Put back from it, the farm started and confirmed a job, which a restart then lost.

**Cause.** The database's consistent index is beyond the log's end, so etcd 3.4 skips that many new entries. The guard read only the log.

**Fix.** The guard reads that index (`etcd/database.cc`). A member whose database is ahead of its log is *torn*, and never starts as it is. Beside two whole disks it joins as a learner.
If more are torn and one of them is the newest, the others give up their data, and it restores its database as a snapshot. The rest is [operator-2301](operator-2301.md).

**Rejected.** To pad the log would leave the other members without what only that database has. A first version let one torn disk outrank two whole ones: [operator-3306](operator-3306.md).

**Tests.** `status-survives-a-restore-from-folders-copied-while-etcd-ran` and `status-survives-one-folder-copied-while-etcd-ran-beside-older-copies`.

**Cost.** That restore needs `etcdctl`, which the package now recommends. A copy during which the database's own pages changed cannot be mended. `etcdctl snapshot status` checks the pages before a restore.
