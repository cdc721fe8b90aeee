# files-459: a lock on later bytes kept out nobody, on a FUSE mount whose program keeps locks for its own machine

This is what [files-223](files-223.md) and [files-458](files-458.md) left. Before them such a lock was not claimed at all, unless it was counted from the offset, as those of C's `lockf` are. For those it was a new bug.

**Found by** [an independent attempt](../readings/last-mends.md) to break the fix of [files-450](files-450.md).

**Cause.** From one machine, such a mount looks like one whose server keeps the locks of all machines, where a claim must not be held by what the server shows.

**Fix.** The job's agent counts the ranges that its own programs have locked (`native/process/locked_ranges.h`). A lock that the FUSE program shows holds a claim if the count has one there too, and otherwise it is another machine's.
No close is trapped, so before the agent relies on an entry it looks whether its taker still has the descriptor. The rule about the first byte has gone, which mends [files-461](files-461.md).

**Tests.** `later-record-is-held-on-a-fuse-mount-whose-program-keeps-locks-for-its-own-machine`.

**Cost.** An unlocking reads the name of its file. The daemon's question to its agent has a new field.

**Limits.** The count can keep a lock that has ended: one that was given up by a range counted from the end, through another descriptor of its open file, or by the close of a second descriptor.
That matters only where the server keeps the locks and another machine wants to make a read lock of its own on those bytes a write lock. It then waits until the first descriptor is closed.
