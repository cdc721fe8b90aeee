# programs-77: SIGSTOP for a program's real PID is dropped

The agent takes every SIGSTOP for the fence's. SIGTSTP does stop a program, but a SIGCONT for the real PID is then never seen, since a thread that its tracer holds takes no signal.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

**A failed attempt.** The fence uses `tgkill`, so a SIGSTOP that came by `kill` was passed to the core, and the agent then looked for a pending SIGCONT every 20 ms. An independent attack found three faults, and it was undone.

- A thread in `sigwait` could take the SIGCONT first, and the program stayed stopped for good: `quick-stop-and-continue-leave-a-program-that-awaits-signals-running`.
- So it did if the core gave it any signal meanwhile, since the agent then waits for a state that a stopped process is not sent: `sigcont-for-a-real-pid-works-after-another-signal`.
- The fence's SIGSTOP discards a pending SIGCONT, so a lapse of the lease had to end every such stop, though nobody had asked: `program-stopped-by-its-real-pid-stays-so-through-a-stall` and `stop-through-vp-outlasts-a-short-pause-of-the-node`.

**Still open.** The first two have small mends. For the third, the fence would have to note a pending SIGCONT before it stops a thread, and one could still come in between. `sigstop-for-a-real-pid-stops-its-program` shows the bug.

A user sees: SIGSTOP that is sent to a program's real PID, from outside its job, does not stop it, and SIGCONT for that PID ends no stop; `vp kill` does both.
