# files-504: an flock through an inherited descriptor kept out nobody after a drain

The drain had brought the file's home to the caller's own node, on a mount with local locks.

**Found by** an independent attempt to break the fix of [files-87](files-87.md), which had missed it.

**Cause.** The caller could not go to a node that it was on, and so took the lock with no claim.

**Fix.** It claims the lock where it is. While the home's node is being drained it waits, as for [files-460](files-460.md). After 20 s it counts as a program that cannot move, which files-87 has.

**Test.** `lock-through-a-descriptor-that-a-drain-has-brought-keeps-others-out`.
