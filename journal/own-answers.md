# getpid, and a program that signals itself

**The problem.** `getpid` was a trap, at 165 times Linux's cost. Some allocators, loggers and random generators call it at every use, to notice a fork. A signal to oneself was three traps
(the call, the delivery and `rt_sigreturn`) and a question to the daemon, at 70 times. The target for both was 5.

| Option for `getpid` | µs in a prototype | |
|---|---|---|
| Linux | 0.09 | |
| A listener, with the agent waiting in the `ioctl` itself | 3 | The agent has other things to wait for |
| `SECCOMP_RET_TRAP`, with a handler | 1.2 | It takes SIGSYS from the program |
| **Patch the call's place** | 0.004 | Built |

No cheaper trap would do for signals: ptrace stops a thread at every delivery, and one stop costs more than five of Linux's signals. So the routine does not ask the kernel to deliver. It reads the action,
sets the mask, builds the frame and jumps to the handler. Anything unusual goes to the `syscall` instruction, which is still in its place.

`bench/native/compare.py --only calls --rounds 3`, on a machine at a load of 24 on 32 cores:

| | Linux, µs | vproc, µs |
|---|---|---|
| `syscall(SYS_getpid)` | 0.16 | 0.01 |
| `kill(getpid(), SIGUSR1)` with an empty handler | 2.65 | 1.19 |

## What had to be got right

- **A child must not inherit the answer.** Every clone is trapped already, so the agent clears the routine's PID first, and gives it back only after 64 more traps. A shell, which forks more often than that, is never patched.
  A page that is wiped at a fork would not do, since `vfork` shares it.
- **The handler returns to glibc's own restorer,** which is patched to come back. With a return address in the routine's page, `backtrace` would stop there, and an exception thrown through the handler would end the program.
- **The frame is undone by hand, with `iretq`.** A real `rt_sigreturn` would need a pass through the filter, and without a full `xsave` area it resets the protection keys.
- **Five bytes cannot be written at once,** so other threads are interrupted, and seen not to be running, before a place is patched.
- A thread that has only *asked* through the listener is not stopped, so its code cannot be written. The first version passed its test without a listener, and did nothing with one.

**Not done.** In a program with several threads, `gettid` and signals stay trapped: the routine would need each thread's ID, which only glibc's private layout has. So do static programs, `sigqueue`, and signals that are blocked.
