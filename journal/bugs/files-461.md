# files-461: a read lock does not become a write lock, on a FUSE mount whose server keeps the locks

A program took a read lock on a whole file, and ended. Another, on another machine, took a read lock and was refused when it asked for a write lock.

**Found by** [an independent reading](../readings/changed-checks.md) of the fix of [files-458](files-458.md).

**Cause.** The first machine's idle claim is tested through the mount, where the server shows the asker's own read lock. So it is taken to be held.

**An attempt** was the fix of [files-450](files-450.md), which mended this too. But it let two machines hold one lock on another kind of mount, so files-458 took it back for ranges from the first byte.

**Still open.** It needs the same as [files-459](files-459.md). The case is `read-lock-becomes-a-write-lock-on-a-fuse-mount-whose-server-keeps-the-locks`.

A user sees: on a FUSE mount whose server keeps the locks, a program's read lock from a file's first byte is refused as a write lock, or waits for that, if its job has just held such a lock on another machine.
