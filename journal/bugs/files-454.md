# files-454: a second job that only reads a database in WAL mode is refused

On Linux the same programs finish.

**Found by** an independent attempt to break the fix of [files-420](files-420.md), which caused it.

**Cause.** Readers claim the database too, since they also use its shared memory, and claims are now compared among jobs. The notice blamed only the job itself, which has been corrected.

**A stated limit,** and no fix. SQLite does not support WAL mode across machines. Readers could be let in on several only while nobody writes, and a later writer would have to wait for them all. That was not tried.
The reader loses nothing, and its job fails and says why: `second-reader-of-a-wal-database-that-cannot-move-fails-aloud`.

**Open.** A program that cannot move is refused an SQLite database in WAL mode that is open on another machine, even if all only read it.
The case `two-jobs-only-read-one-wal-database` asks for the right result, and is expected to fail.
