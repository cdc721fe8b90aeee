# programs-580: Ctrl-Z gave no prompt if a real shell was between `vfork` and `exec`

The child stopped before it had executed its program. Its parent, which waits in `vfork` and may have all signals blocked, as dash has, never stopped, and so the shell above it went on waiting.

**Found by** [the promise check](../promise-runs.md), in seed 820103 (P98).

Linux has the same race. A dash loop around `sleep 0.005` was sent SIGTSTP 500 times: it did not stop 7 times on plain Linux, and 11 times in a job. A slow or starved node makes the gap far longer than Linux's.

**Fix.** While SIGTSTP is the only signal that waits for a `vfork`'s child, it stays in the core's queue until the exec. A SIGCONT cancels it there. The same loop then stopped all 500 times.

Test: `ctrl-z-between-vfork-and-exec-stops-the-parent-too`.

Cost: a child that is slow to execute its program is stopped that much later, but no later than 5 s after its `vfork`. It then holds its parent, as on Linux.
