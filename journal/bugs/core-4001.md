# core-4001: a stall loses a blocked SIGCONT

Found by an independent test of the core.

A SIGCONT that a real program has blocked is lost if its node's lease lapses, as when the coordinators stall.

**Cause.** The gate has put the signal in the kernel's queue. The fence then sends each thread a real SIGSTOP (`spawner/fence.cc:53`), at which Linux discards a pending SIGCONT, and nothing puts it back. One that is not blocked was lost too, once in 60 lapses, by coming just before the freeze.

**Fix.** The gate remembers the SIGCONT that it gave the kernel, until the program takes it or a true stop signal discards it. When the fence's SIGSTOP is dropped and that SIGCONT is no longer pending, the gate queues it again with the same sender.
It does so only at the last thread's SIGSTOP, since another thread may have taken it and not yet been heard. Until then a second SIGCONT stays in the core. After a move the gate finds the first among the pending signals.

**Rejected.** The spawner could look for a pending SIGCONT before it freezes, and send one when it thaws. But the program may take it between the look and the stop, and would have it twice.

**Cost.** One more `ptrace` call after each stop or move.

**What is left, by reading.** A lapse in the middle of a move's own freeze can still lose it, since the gate does not see that SIGSTOP. So can one whose SIGCONT came by a real PID.
A program with several threads may see it missing from `sigpending` until all have run again.

**Tests.** `blocked-sigcont-outlasts-a-stall` and `blocked-sigconts-come-once-each-after-a-move-and-a-stall`.
