# files-420: two jobs from one machine lost rows of one database in WAL mode

An artist started two shots. Their frames, on different machines, kept half the rows that they had committed to one SQLite database in WAL mode. Both jobs gave status 0.

**Found by** an independent test of the differences from Linux that the documents admitted. It was a part of [files-222](files-222.md), which has the attempt that failed.

**Cause.** Claims for a database ([files-21](files-21.md)) were compared only within a job.

**Fix.** Those of the jobs that one user began on one machine have one registrar, that machine's first node. They meet no claims for other locks. A node tests each of them once a second and gives up those that are idle,
so a machine whose mount stalls holds up another job only if the database was open there until then.

**Tests.** `two-jobs-keep-their-rows-in-one-wal-database`. `database-is-free-though-another-jobs-mount-has-stalled` guards the rule about idle claims.

**Cost.** A frame may be moved to where another job has the database open. If it cannot go, it waits and may be refused, as it would for one of its own job. A machine opens each database that is in use there once a second. The messages about claims have changed.

**Limits.** Jobs from different machines could not have shared the database on Linux either. Those of different users are not compared, so that one user cannot hold up or move another's job.
The fix caused [files-452](files-452.md), which was mended, and [files-454](files-454.md) and [files-455](files-455.md), which are open.
