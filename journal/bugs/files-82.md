# files-82: asking about a lock made it seem held

Since [files-54](files-54.md), two programs on two machines that only asked by `F_GETLK` each saw a lock hundreds of times in three seconds. A program that asked could also keep another from taking the lock.

**Found by** [an independent attack on the fixes for planted files, stand-ins and locks](../readings/files.md).

**Cause.** One that asked counted as taking the lock until its answer had reached its agent, and the agent had said that it was done.

**Fix.** The question says that it only asks, and its process never counts as a taker.

**Shown by** `frames-that-only-ask-about-a-lock-see-none`.

**Cost.** None.
