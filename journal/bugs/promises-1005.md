# promises-1005: a repeated signal was overtaken by the next

USR1, USR1, USR2 reached a real program's handlers out of order, with no fault or move. A handler that left by `siglongjmp` lost signals that way,
since the later handler started on top of the earlier one's frame, and jumped over it.

**Found by** an independent test of the promises.

The gate sent a signal that a handler's mask blocked, took it for one that the program had blocked, and went straight on to the next. It got there in two ways:

- It read the mask, and only then found that the handler had returned. Now it looks for the return first.
- It stops waiting for a handler that forks or gets news from a read, and forgot that handler altogether. Now it keeps a list of the thread's running handlers.
  A signal that only their masks block holds back all later ones. SIGCHLD does not, since those merge, and make's handler must not reap children ahead of a Ctrl-C.

The cases are `repeated-signal-is-not-overtaken` and the seeded `signals-keep-count-and-order-*`. Without the fix, handlers that return, mask, jump, read or fork all failed those.

**Cost.** A signal behind such a blocked one waits for the handler, for a second at most, and the program may see that signal's effects meanwhile. [A fatal one does not wait](programs-1304.md). A move's image has the list of handlers.

**What remains.** After that second the blocked signal is passed, since the handler may be waiting for the later one, as it can on Linux. A signal that the program itself blocks is passed at once.
