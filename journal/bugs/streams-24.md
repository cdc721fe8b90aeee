# streams-24: `ulimit -f` did not bind a real program's far file

The agent passed no limit with a write. It now passes the writer's, and applies it to `pwrite` and `ftruncate`. Beside that, `FIONREAD` on a far file gives what
is left of it, and `RWF_APPEND` takes the program to the file's home.

**Found by** an independent review of version 0.2.0 (f0d7619).

Test: the case `file-size-limit-holds-for-a-far-file`; the other calls have none. It cost nothing.
