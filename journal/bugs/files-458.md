# files-458: two machines held one lock, on a FUSE mount whose program keeps locks for its own machine

Two frames both got an exclusive `lockf` of a whole file, with no fault.

**Found by** [an independent attempt](../readings/last-mends.md) to break the fix of [files-450](files-450.md), which caused it.

**Cause.** The signs of files-450 show that the FUSE program keeps a lock, but not that other machines see it. The claim was given up while the lock was held.

**Fix.** Those signs are believed only for a claim that does not begin with the first byte. SQLite's never do.

**Test.** `record-lock-holds-on-a-fuse-mount-whose-program-keeps-locks-for-its-own-machine`.

**Cost.** [files-461](files-461.md), which the fix of files-450 had mended, is back. [files-459](files-459.md) has what is left.

[files-459](files-459.md) has since replaced that rule with a count of the node's own locks, which mends both.
