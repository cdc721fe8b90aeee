# files-87: a lock through a descriptor from another node is not claimed, on a mount with local locks

This is what [files-54](files-54.md) left. A `flock` through a descriptor that another node keeps open is taken by that node's kernel. The claim would have to be that node's, but only the caller's node makes claims.

**Found by** [an independent attack on the fixes for planted files, stand-ins and locks](../readings/files.md).

No fix was tried. Moving the caller to the descriptor would fail the frames under `need`, whose locks through one inherited descriptor are right today.

**Still open.** `lock-through-an-inherited-descriptor-holds-on-a-mount-with-local-locks` is expected to fail.

A user sees: on a mount with local locks, a `flock` on a descriptor that was opened on another node does not keep out a process on another machine that opens the file anew.
