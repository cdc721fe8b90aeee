# programs-77: SIGSTOP for a program's real PID is dropped

The agent takes every SIGSTOP for the fence's. SIGTSTP does stop a program, but a SIGCONT for the real PID is then never seen, since a thread that its tracer holds takes no signal.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

**A failed attempt.** The fence uses `tgkill`, so a SIGSTOP that came by `kill` was passed to the core, and the agent then looked for a pending SIGCONT every 20 ms. An independent attack found three faults, and it was undone.

- A thread in `sigwait` could take the SIGCONT first, and the program stayed stopped for good: `quick-stop-and-continue-leave-a-program-that-awaits-signals-running`.
- So it did if the core gave it any signal meanwhile, since the agent then waits for a state that a stopped process is not sent: `sigcont-for-a-real-pid-works-after-another-signal`.
- The fence's SIGSTOP discards a pending SIGCONT, so a lapse of the lease had to end every such stop, though nobody had asked: `program-stopped-by-its-real-pid-stays-so-through-a-stall` and `stop-through-vp-outlasts-a-short-pause-of-the-node`.

**Mended for SIGSTOP,** by leaving the stop to the kernel. The signal is passed on, and each thread that then parks is given `PTRACE_LISTEN`. The kernel keeps the state and reports a SIGCONT itself, whoever takes or discards the signal,
so none of those three faults can arise. The core knows nothing of such a stop, so a move is refused meanwhile. Test: `sigstop-for-a-real-pid-stops-its-program`. Stops inside a PID namespace work in the same way.

**Mended for SIGTSTP, SIGTTIN and SIGTTOU,** by making both stops (`OutsideStop`). The signal becomes a SIGSTOP at its delivery, since the kernel would judge by the real group whether to discard it.
Once a thread is listening, the core is given the original signal. So the parent hears of it, `vp ps` shows it, and an orphaned group is spared. The kernel reports a real SIGCONT through that thread, and the agent passes it to the core.
If the core lets the program run with no SIGCONT, as at Ctrl-C, the agent sends one that the program never sees. Such a program cannot move until it is continued.
Tests: `sigcont-for-a-real-pid-ends-a-stop-by-sigtstp`, `stop-by-sigtstp-for-a-real-pid-is-like-any-other` and `sigtstp-for-a-real-pid-is-discarded-in-an-orphaned-group`.

Two things were left apart on purpose, since whatever pauses a whole machine's processes uses SIGSTOP and SIGCONT. A real SIGSTOP is not told to the parent, and a real SIGCONT does not end a stop that was made through vproc.
