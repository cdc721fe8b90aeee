# files-454: a second job that only reads a database in WAL mode is refused

On Linux the same programs finish.

**Found by** an independent attempt to break the fix of [files-420](files-420.md), which caused it.

**Cause.** Readers claim the database too, since they also use its shared memory, and claims are now compared among jobs. The notice blamed only the job itself, which has been corrected.

**Still open.** Readers could be let in on several machines only while nobody writes, and a later writer would have to wait for them all. That was not tried. The fix that caused this stays, since the bug that it mended lost data in silence. The case is `two-jobs-only-read-one-wal-database`.

A user sees: if two jobs of one user only read one SQLite database in WAL mode on different machines, and the second cannot move, it waits 20 s and finds the database "locked"; `vp run` says why.
