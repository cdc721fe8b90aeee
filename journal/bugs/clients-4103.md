# clients-4103: a lost need is dropped if its parent ignores SIGCHLD

Found by an independent test of the clients. **Open.**

A job gives 0 without its lost need if the parent of that need ignores SIGCHLD.

**Cause.** The child is forgotten at once, and its loss with it, though nobody can ever have heard of that.

**Test.** `lost-need-of-a-parent-that-ignores-sigchld-does-not-give-0`.

**Not built.** To fail the job as the child is forgotten. A launcher that ignores SIGCHLD often hears of a frame's end through a pipe and renders it again, and must then give its own status.
