# files-455: a job is kept from a database that another has open on a drained machine

On Linux the same programs finish.

**Found by** an independent attempt to break the fix of [files-420](files-420.md), which caused it.

**Cause.** The first job holds a lock and cannot leave, and a node that accepts no work refuses the second.

**Still open.** A drained node would have to admit such a process, which could keep the drain from ever ending. That was not tried. Jobs that create one new database in WAL mode within about 100 ms of each other can also be refused, with a notice: each took its first lock before the file was in that mode, and can no longer move. That race's case is `jobs-create-one-wal-database-at-once`. The fix that caused this stays, since the bug that it mended lost data in silence. The case is `database-is-usable-though-another-job-has-it-open-on-a-drained-machine`.

A user sees: while a job has an SQLite database in WAL mode open on a drained machine, the same user's other jobs wait 20 s and find it "locked"; `vp run` says why. One of two jobs that create such a database at the same moment can be refused too.
