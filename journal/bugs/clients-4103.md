# clients-4103: a lost need is dropped if its parent ignores SIGCHLD

Found by an independent test of the clients. **Open.**

A job gives 0 without its lost need if the parent of that need ignores SIGCHLD.

**Cause.** The child is forgotten at once, and its loss with it, though nobody can ever have heard of that.

**Test.** `lost-need-of-a-parent-that-ignores-sigchld-does-not-give-0`.

**Tried, and not kept.** [To fail the job as the child is forgotten](../paths/fail-for-a-loss-that-is-ignored.patch). The case passes, but `launcher-that-ignores-sigchld-and-renders-its-lost-frame-again-gives-0` then gives 1. Such a launcher hears of a frame's end through a pipe, and must give its own status.
It makes no `wait`, `kill` or `fork` after the loss, so none of those tells it from a launcher that never looks. Left to try is to excuse only a parent that has read to the end of a pipe which the lost child held.
