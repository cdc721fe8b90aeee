# files-461: a read lock did not become a write lock, on a FUSE mount whose server keeps the locks

A program took a read lock on a whole file, and ended. Another, on another machine, took a read lock and was refused when it asked for a write lock.

**Found by** [an independent reading](../readings/changed-checks.md) of the fix of [files-458](files-458.md).

**Cause.** The first machine's idle claim was tested through the mount, where the server showed the asker's own read lock. So it was taken to be held.

**An attempt** was the fix of [files-450](files-450.md), which mended this too. But it let two machines hold one lock on another kind of mount, so files-458 took it back for ranges from the first byte.

**Fix.** That of [files-459](files-459.md): such a lock holds a claim only if one of the node's own programs has taken one there.

**Test.** `read-lock-becomes-a-write-lock-on-a-fuse-mount-whose-server-keeps-the-locks`.
