# core-4001: a stall loses a blocked SIGCONT

Found by an independent test of the core.

A SIGCONT that a real program has blocked is lost if its node's lease lapses, as when the coordinators stall.

**Cause.** The gate has put the signal in the kernel's queue. The fence then sends each thread a real SIGSTOP (`spawner/fence.cc:53`), at which Linux discards a pending SIGCONT, and nothing puts it back. One that is not blocked was lost too, once in 60 lapses, by coming just before the freeze.

**Fix.** None yet.

**Test.** `blocked-sigcont-outlasts-a-stall`.
