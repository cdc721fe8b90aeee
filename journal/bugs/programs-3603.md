# programs-3603: a handler that blocks signals is overtaken

Found by an independent test of the mends to real programs.

A short handler that blocks signals before it logs has the next signal logged first.

**Cause.** `signals_at_stake` (`native/process/thread.cc`) gives way at `sigprocmask`, though a blocked signal is not lost.

**Test.** `handlers-that-block-signals-while-they-log-keep-their-order`.

**Fix.** A handler gives way at no `sigprocmask`, and at a `sigaction` only if that restores the default action.
