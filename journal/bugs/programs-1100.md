# programs-1100: blocked signals were lost across an exec that followed a move

A program that blocked SIGWINCH and SIGURG and then executed itself lost some of them, beside moves and parking. In our run it had 581 of 600.

**Found by** an independent test of the promises, which saw it in four jobs and had no case.

After a move, a program that executes may pass through a managed shell, which looks for a machine with the right file. So does one that executes `need`.
That step set every signal's disposition to the default, which discards a queued signal whose default is to be ignored. An exec must keep them.
The core's exec resets the caught ones already, so the step now changes only whether a signal is ignored.

The case is `blocked-signals-outlast-an-exec-beside-a-move`. It passed on a cluster of one machine, where no such shell is used, and a longer gap before the handlers were set made no difference there.
The signals that were lost by `siglongjmp` have another cause: see [promises-1005](promises-1005.md). The fix costs nothing.

A signal that is blocked, and also set to `SIG_IGN`, is still discarded at that step. POSIX allows that, though Linux keeps it.
