# files-455: a job is kept from a database that another has open on a drained machine

On Linux the same programs finish.

**Found by** an independent attempt to break the fix of [files-420](files-420.md), which caused it.

**Cause.** The first job holds a lock and cannot leave, and a node that accepts no work refuses the second.

**A stated limit,** and no fix. A drained node would have to admit such a process, which could keep the drain from ever ending. The job fails and says why: `job-kept-from-a-database-on-a-drained-machine-fails-aloud`.

**Mended** for jobs that create one database at once. The header was read before a program's first lock, so another machine could switch to WAL mode in between, and a program with a lock cannot move.
It is now read again once the lock is held, which keeps writers out. If the mode has changed, the program gives up the lock and begins again. The case is `jobs-create-one-wal-database-at-once`.

**Open.** A job is refused an SQLite database in WAL mode that another job has open on a machine that is being drained.
The case `database-is-usable-though-another-job-has-it-open-on-a-drained-machine` asks for the right result, and is expected to fail.

**Fix.** [A draining node is closed, and sealed only once it is empty](../closed-and-sealed.md). The second job is let in. The limit above is gone, with its case.

**Test.** `database-is-usable-though-another-job-has-it-open-on-a-drained-machine`.
