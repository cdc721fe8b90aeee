# core-4000: a signal behind a handler is still lost when its program ends

Found by an independent test of the core.

A caught signal that comes during another's handler is lost if, within a second, another thread that blocks it exits, the program dies of a broken pipe or a crash, or the handler blocks signals and exits.

**Cause.** The gate keeps the signal back. `must_give_way` (`native/process/thread.cc:48`) lets it through only before the calls in `signals_at_stake`, and only if the calling thread does not block it. A fatal signal from the kernel (`SignalGate::on_delivery`), `sigqueue` to itself and a change to another handler do not give way at all.

**Tried, and undone.** [The patch](../paths/signal-before-a-crash.patch) had an exit or exec wait up to 3 s for another thread's signal, put off a fault or SIGPIPE until after the handler, and had `sigqueue` give way as `kill` does.
Seven forms passed. But signals came out of order ([core-6700](core-6700.md)), and a crashed program did not end while signals kept coming ([core-6701](core-6701.md)).

**A handler that blocks signals and then exits** cannot be told, at its `sigprocmask`, from one that blocks them, writes its log and returns.

| Option, by reasoning | Trouble |
|---|---|
| Give way at the `sigprocmask` | The later signal is logged first. `handlers-that-block-signals-while-they-log-keep-their-order` forbids that |
| Do so only in a handler that has slept | The same, for a slow handler |
| Unblock the signal at the exit | Its handler runs where the program has forbidden it: after the clean-up, or under a lock |

**Test.** `signal-behind-a-handler-is-not-lost-when-the-program-ends`.

**Narrowed** by [the short turn](../programs-by-rule.md#the-signal-gate). That case now passes, in all three forms.

**Open.** The later signal is still lost if the handler, within its turn of 10 ms and with only harmless calls, crashes, or blocks that signal and then exits. At its `sigprocmask` it cannot be told from a handler that blocks signals, logs and returns,
whose order would be broken by giving way there. At its exit the signal is blocked, and to deliver it would run a handler where the program has forbidden that. So one of the two promises must yield, and this keeps the order.
The case is `signal-behind-a-handler-that-blocks-it-and-exits-at-once-is-not-lost`.
