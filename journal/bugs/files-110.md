# files-110: an append under `flock` is not made at the log's keeper

An opening goes back to its holder to be locked by `flock`, so that the lock is not lost with a node that has nothing to do with it. It is written there. That is safe among writers that all lock the log.
But the keeper does not learn the new size, and a writer that never locks overwrites those lines.

**Found by** whom, or how, was not recorded.

By reading, two other kinds of opening bypass the keeper: one that `flock` took back, while a real program of its job may have the kernel's descriptor, and a shared one that gets `O_APPEND` late.

**Still open.** The opening's node would have to pass each write on to the keeper, and a real program that was given the kernel's descriptor there has no filter that traps its writes. That was not built.
For the shared opening one attempt failed ([files-95](files-95.md)). The case is `append-under-flock-is-not-overwritten-by-a-frame-that-never-locks`.

A user sees: if some frames append to a log on NFS under `flock`, and others on another machine keep it open and append without the lock, lines can be lost, with status 0.
