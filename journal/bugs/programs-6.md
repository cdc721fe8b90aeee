# programs-6: after a siglongjmp out of a handler, forks escaped a group's signal

The gate keeps a signal back until the last handler has returned, and a handler that jumps out never does. For the next second the program ran on, forked children that survived the signal, and saw its killed writer's end of file.

- The gate notes the handler's thread and stack pointer. A stopped or sleeping thread has left the handler if the signal is unblocked again (unless `SA_NODEFER`), or its stack is no deeper than it was (unless `SA_ONSTACK`).
- No fork passes a signal that its thread could take. If that thread is in the handler, the signal is delivered inside it, as on Linux. Another thread's fork waits.
- A fatal signal waits only until the handler ahead of it has used 10 ms of processor time, or is asleep after 100 ms. It does wait that long, or a handler that had been promised its signal might never begin.

**Found by** an independent review of version 0.2.0 (f0d7619).

Tests: `no-fork-escapes-a-group-signal-after-a-longjmp`, `signal-comes-before-its-effects-after-a-longjmp`, `no-fork-in-a-handler-escapes-a-group-signal`. It costs a read of the process's clock and registers for each handler. A slow handler is now cut short by a fatal signal, as on Linux.

The documents said that a program which blocks a group's signal may see its effects first, in `epoll_wait`. The code had stopped sparing such threads earlier. `blocked-group-signal-is-pending-before-its-effects` passes with and without this change, and the limit is struck from the documents.
They also said that a long handler has the next start inside it. That stays: handlers still begin in order, and one that waits for the next signal would otherwise wait for ever.

**Effects inside a handler.** While a program was really inside a handler, a signal that it catches still waited, and the handler could see that signal's effects meanwhile. Delivering it at once would break the order of signals, since the first handler may not have begun.
Now, while a signal is kept back, the program's threads stop after every call. If the result may be news of another process (a read, a poll or a wait that found something, `EPIPE`, `ESRCH`), the signal is delivered inside the handler before the call returns, as on Linux.
Another thread that could take the signal waits for it instead. Tests: `handler-sees-no-effect-of-a-caught-signal-before-it-comes`, `handler-gets-no-news-of-a-caught-signal-before-it-comes`.
It costs three more stops for each call that a program makes while signals are queued for it. On a crowded machine, 3,000 queued signals whose handler writes a byte took 12 s, where they had taken 3 to 4 s, and threads that do nothing but make calls almost stand still meanwhile. What a handler reads from shared memory or finds in a folder is not watched.

K22 is no bug beyond this. The contract promises a real program count and order at the handler, and those hold; Linux nests handlers too. A signal that comes just as a write begins could have come just before it on Linux.

The stop after each call at first made every short transfer look interrupted, so it was taken up again: a write that had met a size limit or its reader's end then raised SIGXFSZ or SIGPIPE, and a socket's timeout never came.
A result now stands unless the agent really interrupted the thread during the call: `short-transfer-in-a-handler-stays-short`.
