# programs-77: SIGSTOP for a program's real PID is dropped

An operator's SIGSTOP for a program's real PID did nothing, since the agent took every SIGSTOP for the fence's. SIGTSTP did stop it, but a SIGCONT for the real PID was then never seen, since a thread that its tracer holds takes no signal.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

The fence uses `tgkill`, so a SIGSTOP that came by `kill` or `sigqueue` is somebody else's. The program is held at once, and after 200 ms the core stops it and tells its parent. The delay hides the stop when a whole node is paused.
During such a stop the agent looks for a pending SIGCONT every 20 ms. The code is in `process/outside_stop.cc`.

Tests: `sigstop-for-a-real-pid-stops-its-program` and `sigcont-for-a-real-pid-ends-its-stop`. `program-goes-on-after-its-whole-node-was-paused` guards against errors of the new rule.

**Cost.** The fence's SIGSTOP discards a pending SIGCONT. So if the agent is itself stopped, as in a lapse of the lease, such a stop ends, and for a second afterwards none begins.
A real PID is no name for a program that is being moved, and a SIGSTOP that meets a move is dropped. So is one that cannot be told from the fence's: by `tgkill`, or from root outside the node's PID namespace. `vp kill` has none of these limits.
