# files-457: crossed record locks on two machines wait for ever

On Linux the same programs finish.

**Found by** an independent attempt to break the fix of [files-223](files-223.md), which caused it.

**Cause.** One that waits for another machine polls, and nobody knows who waits for whom. Before that fix both got the lock.

**Left open at first.** The registrar would need a graph of the waiters. That was not tried. The fix that caused this stays, since the bug that it mended lost data in silence. The case is `crossed-record-locks-end-on-a-mount-with-local-locks`.

A user saw: on FUSE or a mount with local locks, two programs on different machines that each wait for the other's record lock wait for ever, where Linux gives one of them `EDEADLK`.

**Ended: refused aloud.** The emulation of locks is gone ([why](../one-tmp.md#locks)). A lock on a mount that keeps locks local gives `ENOLCK` and fails the job, which `lock-on-a-mount-with-local-locks-fails-aloud` shows. With locks at the server it is for the server to find a deadlock, and NFS does not, so its case is retired.

**Open.** Crossed record locks on two machines never give `EDEADLK`: a mount with local locks refuses them, and NFS finds no deadlock.
The case `crossed-record-locks-end-on-a-mount-with-local-locks` asks for the right result, and is expected to fail.
