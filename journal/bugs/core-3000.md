# core-3000: a signal behind a handler is lost, or kills

Found by an independent test of the core.

A caught signal that comes during another's handler is lost if that handler exits within a second, and kills the program if the handler executes another or restores the default action.

**Cause.** The gate keeps the signal back (`native/process/signal_gate.cc:254`). Only a fork, news and a `sigaction` that discards (`native/calls/signals.cc:167`) give way to it. `exit`, `execve`, a fatal `raise` and any other change of action do not, so it is judged by the later action, or never.

**Fix.** Threads already stop at each call while a signal is kept back. A caught one now runs inside the earlier handler, as on Linux, before any call that could keep it from its own:
an exit, an exec, a signal to the process itself, a change of its action, or a mask that blocks it (`must_give_way` in `native/process/thread.cc`). Behind a masked signal that can take a second.

**Test.** `signal-is-not-lost-when-an-earlier-handler-exits`, `caught-signal-does-not-kill-when-an-earlier-handler-executes`, `caught-signal-does-not-kill-when-an-earlier-handler-resets-it`.
