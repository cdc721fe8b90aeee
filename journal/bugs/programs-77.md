# programs-77: SIGSTOP for a program's real PID is dropped

The agent takes every SIGSTOP for the fence's. SIGTSTP does stop a program, but a SIGCONT for the real PID is then never seen, since a thread that its tracer holds takes no signal.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

**A failed attempt.** The fence uses `tgkill`, so a SIGSTOP that came by `kill` was passed to the core, and the agent then looked for a pending SIGCONT every 20 ms. An independent attack found three faults, and it was undone.

- A thread in `sigwait` could take the SIGCONT first, and the program stayed stopped for good: `quick-stop-and-continue-leave-a-program-that-awaits-signals-running`.
- So it did if the core gave it any signal meanwhile, since the agent then waits for a state that a stopped process is not sent: `sigcont-for-a-real-pid-works-after-another-signal`.
- The fence's SIGSTOP discards a pending SIGCONT, so a lapse of the lease had to end every such stop, though nobody had asked: `program-stopped-by-its-real-pid-stays-so-through-a-stall` and `stop-through-vp-outlasts-a-short-pause-of-the-node`.

**Mended for SIGSTOP,** by leaving the stop to the kernel. The signal is passed on, and each thread that then parks is given `PTRACE_LISTEN`. The kernel keeps the state and reports a SIGCONT itself, whoever takes or discards the signal,
so none of those three faults can arise. The core knows nothing of such a stop, so a move is refused meanwhile. Test: `sigstop-for-a-real-pid-stops-its-program`. Stops inside a PID namespace work in the same way.

**Still open.** SIGTSTP for a real PID is the core's stop, which `vp ps` shows. To leave that to the kernel too would hide it from `vp ps`, and the core has no state yet for a stop that it did not make. `sigcont-for-a-real-pid-ends-a-stop-by-sigtstp` shows it.

A user sees: SIGCONT for a program's real PID does not end a stop by SIGTSTP; `vp kill -s CONT` does.
