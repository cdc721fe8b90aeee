# programs-3607: queued signals overflow the stack of a handler that reinstalls itself

Found by an independent test of the mends to real programs.

A program whose `SA_NODEFER` handler installs itself again dies of SIGSEGV if 5,000 signals are queued.

**Cause.** `must_give_way` (`native/process/thread.cc`) nests the next handler at any `sigaction`, even of the same action, with no bound.

**Test.** `queued-signals-do-not-overflow-the-stack-of-a-handler-that-reinstalls-itself`.

**Fix.** A handler gives way at no `sigprocmask`, and at a `sigaction` only if that restores the default action.
