# files-87: a lock through a descriptor from another node is not claimed, on a mount with local locks

This is what [files-54](files-54.md) left. A `flock` through a descriptor that another node keeps open is taken by that node's kernel. The claim would have to be that node's, but only the caller's node makes claims.

**Found by** [an independent attack on the fixes for planted files, stand-ins and locks](../readings/files.md).

**A partial fix.** The caller goes to the descriptor's node, and claims the lock there. The test is `lock-through-an-inherited-descriptor-holds-on-a-file-server`.

**Cost.** On FUSE or a mount with local locks, a program that locks such a descriptor is moved, and stays there while it has the lock.

**Left open at first.** A program that cannot go takes the lock with no claim, as before. To refuse it would fail the frames under `need`, whose locks through one inherited descriptor are right today.
Nor is a caller moved for a file that is open for appending, whose lock must not depend on its keeper. Its node makes the claim, which is of no use if holders on several nodes keep the opening elsewhere. The case is `lock-through-an-inherited-descriptor-holds-for-a-program-that-cannot-move`.

A user saw: on a mount with local locks, a `flock` on a descriptor that was opened on another node does not keep out a process on another machine, if the caller cannot go to that node or the descriptor is for appending.

**Ended: refused aloud.** The emulation of locks is gone ([why](../one-tmp.md#locks)). A lock on a mount that keeps locks local gives `ENOLCK` and fails the job, which `lock-on-a-mount-with-local-locks-fails-aloud` shows. Its own case now runs with locks at the server, and passes.

**Open.** On a mount with `nolock` or `local_lock`, a lock through an inherited descriptor is refused, and the job fails.
The case `lock-through-an-inherited-descriptor-holds-on-a-mount-with-local-locks` asks for the right result, and is expected to fail.
