# core-1201: a child that had exited was reported as killed

A parent read to the end of a pipe that only its child's exit closed, and then sent SIGTERM or SIGKILL. It was told of a death by that signal for 2 to 9% of its children.

**Found by** an independent test of the core.

**Cause.** The first cause of death to reach the core won, and the kernel tells the agent of an exit only after it has closed the descriptors.

**Fix.** No signal is delivered to a program whose memory has gone, which the gate sees in the status that it reads anyway. SIGKILL does not pass the gate, so the agent's last word has the kernel's status, which replaces the core's.
That is only for a SIGKILL that one process sent to one other. In a group, or when a deadline kills a pipeline, a reader might exit with 0 on seeing its writer die.

**Test.** `child-that-has-exited-keeps-its-status` and `child-that-has-exited-keeps-its-status-after-sigkill`.
