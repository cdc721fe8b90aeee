# core-1205: blocked signals lost their order and sender when a program executed `need`

**Found by** an independent test of the core.

**Cause.** The kernel has the first pending signal of each number, and the core the rest. When the program became a shell, the kernel's were raised last, and by number alone.

**Fix.** They go back to the front of the core's queue, with their sender, value and status.

**Test.** `pending-signals-pass-through-need-unchanged`. The agent's message `BecomeShell` has changed.
