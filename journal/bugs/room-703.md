# room-703: a need whose command is a function is not queued again

`need frame 7`, where `frame` is a shell function, gave 126 on a machine that was out of processes, and 1 on one with no disk for `--local-tmp`. The same need with a program went back to the queue.

**Found by** reading.

**Cause.** A program has not begun until it exists. A function has no such moment, so it was given no way back.

**Fix.** Every need has one, until its shell does anything that shows: it writes, redirects, forks another shell, or runs a builtin that is not known to change only itself. The first program that it starts shares the way back.
If that cannot start, the function is put back, and begins again from its first line. After any such act a failure is the frame's own, as it is for `sh -c`, and `--on fail` covers it.

To test the machine before each function would cost every frame a process, and prove nothing about the next moment. To have the program wait would hold frames on a sick machine for ever.
The case is `function-that-cannot-start-goes-back-to-the-queue`.
