# operator-2212: etcd's folders that were copied while it ran lose later records

Found by an independent test of the operator's tools. **Open.**

A backup took `wal` before `snap`. Put back from it, the farm started and confirmed a job, which a restart then lost.

**Cause.** The database's consistent index is beyond the log's end, so etcd 3.4 skips that many new entries. The guard reads only the log.

**To try.** Read that index from the database's bucket `meta`, and make such a member join anew. If all three are so, one database must be restored as a snapshot. The guide now says to stop a member before copying it.

**Test.** `status-survives-a-restore-from-folders-copied-while-etcd-ran`.
