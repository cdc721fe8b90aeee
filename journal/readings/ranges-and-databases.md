# A reading of the second fixes for record locks and databases

This covers [files-223](../bugs/files-223.md) (record locks on any bytes among machines) and files-420 (several jobs and one SQLite database in WAL mode), as they were written after [the first reading](locks-and-links.md). The reader had not written them.
Each find was shown at least twice on the real programs, on separate machines made of namespaces. It was compared with a control and with the build from before the fixes (7e866212), and passed on both.
[The bugs' own entries](../bugs) say what became of them.

## What worked before, and did not afterwards

| Fix | What a user saw | Cause |
|---|---|---|
| files-223 | On a FUSE mount whose server keeps the locks, a script read a plain SQLite database on one machine and later wrote to it on another. It was "locked", though nobody else had it open. | The first machine kept an idle claim for reading. Its test went to the server, and saw the asker's own lock. |
| files-223 | A frame hung in SQLite because a mount had stalled on another machine, where its script had once used the database. | Idle claims for bytes were kept, and their recall waited for that mount. |
| files-223 | A byte that nobody held was refused to another machine while somebody waited for the whole file, and the job never ended. | A waiter counts as a holder, as the fix admits. |
| files-223 | Two frames that each wanted the other's record waited for ever. Linux gives `EDEADLK`. Before the fix both got the lock, which was worse. | Those who wait for another machine poll, and nobody looks for a cycle. |
| files-420 | A job had a database open when its mount stalled. It was killed, and ended. The user's next job, on a healthy machine, still hung at that database. | The claim's periodic test hung, and a claim under test is not given up even when its job has left. |
| files-420 | Two jobs only read one database. The second held a socket and could not move, so it failed after 20 s. | Readers claim a database as writers do. The notice also blamed the process's own job. |
| files-420 | A job had a database open on a machine that was then drained. The user's next job failed after 20 s. Before the fix it got in, unsafely. | The first cannot leave, and the second may not enter. |

## What the fixes missed

Three jobs that created one new database in WAL mode at nearly the same moment did not all get in, in three rounds of six. Those that were kept out failed with status 1. Before the fix, rows were lost with status 0 in every round.

## What held

- Four frames on four machines committed rows to a plain database while one's node was killed, paused, cut off or drained. Every confirmed row was there, the database was sound, and the other frames saw no error.
- Four jobs committed rows to one database in WAL mode: with no fault, through drains of machines where it was not open, and when the registrar or an idle node was killed. None was lost.
- Six programs with four threads each, on six nodes of three machines, made 600 updates under overlapping locks while a timer's signals interrupted them. None was lost. The older build kept 504.
- Two frames kept all their updates to a counter in a mapped file under a record lock. The older build kept half.
- After 20,000 locks of different bytes, another machine got the whole file in 0.3 s. Those locks took about 1 ms each, six times as long as before.

Each of these was run once.

## The tests

Five of the six cases for these fixes fail on the older build, and the sixth only guards what already worked. Each passed six times of six, and once more with three cases at a time on one core.
No existing test was weakened: the only change to an older file updates the list of open bugs.

## Not tried

Real NFS was not tried, nor the loss of the node where a database in WAL mode is open. By reading, a lock that is named from the offset, as `lockf` in C names it, now clashes with any byte that another machine holds.
