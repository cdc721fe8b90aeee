# files-459: a lock on later bytes keeps out nobody, on a FUSE mount whose program keeps locks for its own machine

This is what [files-223](files-223.md) and [files-458](files-458.md) left. Before them such a lock was not claimed at all, unless it was counted from the offset, as those of C's `lockf` are. For those it is a new bug.

**Found by** [an independent attempt](../readings/last-mends.md) to break the fix of [files-450](files-450.md).

**Cause.** From one machine, such a mount looks like one whose server keeps the locks of all machines, where a claim must not be held by what the server shows.

**Still open.** A node would have to count its own programs' locks, and not ask the mount. That was not tried. The case is `later-record-is-held-on-a-fuse-mount-whose-program-keeps-locks-for-its-own-machine`.

A user sees: on a FUSE mount whose program handles record locks for its own machine alone, a lock that does not begin with the first byte keeps out nobody on another machine, and updates can be lost with status 0.
