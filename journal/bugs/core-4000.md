# core-4000: a signal behind a handler is still lost when its program ends

Found by an independent test of the core.

A caught signal that comes during another's handler is lost if, within a second, another thread that blocks it exits, the program dies of a broken pipe or a crash, or the handler blocks signals and exits.

**Cause.** The gate keeps the signal back. `must_give_way` (`native/process/thread.cc:48`) lets it through only before the calls in `signals_at_stake`, and only if the calling thread does not block it. A fatal signal from the kernel (`SignalGate::on_delivery`), `sigqueue` to itself and a change to another handler do not give way at all.

**Open, in part.** These forms are mended:

- A thread that blocks the signal, and exits the process or executes a program, first waits for the signal to be delivered and for its handler's turn.
- A fault, or the SIGPIPE or SIGXFSZ of a write that wrote nothing, is dropped while such a signal is overdue, and the instruction or the write is made again after the handler. It then comes again by itself, so nothing need be remembered, and a core dump shows the true place.
- `sigqueue` to itself gives way as `kill` does.

**Cost.** Such an exit waits for up to a second for each of the two handlers, and 3 s in all.

**A handler that blocks signals and then exits** still loses it, and no rule at the gate serves. At its `sigprocmask` it cannot be told from one that blocks them, writes its log and returns.

| Option, by reasoning | Trouble |
|---|---|
| Give way at the `sigprocmask` | The later signal is logged first. `handlers-that-block-signals-while-they-log-keep-their-order` forbids that |
| Do so only in a handler that has slept | The same, for a slow handler |
| Unblock the signal at the exit | Its handler runs where the program has forbidden it: after the clean-up, or under a lock |

**Also left, by reading.** A change to another handler, which looks like a handler that installs itself again. A fatal signal that does not recur: a timer's, one for a real PID, or the SIGPIPE of a partial write.
A fault that says only `SI_KERNEL`, and one in a thread that blocks the signal.

**Tests.** `signal-behind-a-handler-comes-before-a-crash-or-another-threads-exit` passes. `signal-behind-a-handler-is-not-lost-when-the-program-ends` fails in its third form.
