# streams-20: two `vp run` into one pipe tore each other's lines

The client joined writes, and handed them to the pipe as one. It now writes to a pipe at most `PIPE_BUF` bytes at a time, and ends where a write ended, which it
knows by the pieces of [streams-15](streams-15.md).

**Found by** an independent review of version 0.2.0 (f0d7619).

Test: the case `two-jobs-lines-stay-whole-in-one-pipe`. Cost: one system call for each 4 KiB of output to a pipe.
