# programs-7: exec was killed if another thread was making a thread

`execve` succeeded, and the new program died of SIGKILL. The tracer killed the newborn thread whose clone the exec had cut short, and `kill` on a thread hits its whole process.

**Found by** an independent review of version 0.2.0 (f0d7619).

Strangers are now killed with `tgkill(id, id)`, which reaches only the first thread of a process. Any other is being killed already. Test: `exec-succeeds-beside-a-thread-that-makes-threads`. It costs nothing.
