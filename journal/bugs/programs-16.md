# programs-16: signals that were lost or changed

A program started with `&` never got a SIGINT that it had blocked and was waiting for, since the core discarded it as ignored. For a real program the core now queues it, and the agent decides by the real mask. Test: `background-server-gets-the-sigint-that-it-waits-for`.

A child made by `clone` with another exit signal sent SIGCHLD, and a plain `wait` collected it. Such a clone now fails with `EINVAL`, and `vp run` says why. A thread, a sibling and a vfork's child are still allowed, since Linux ignores or resets the signal for those. Test: `child-ends-with-the-signal-that-clone-was-given`.
The cost is that a program which makes such a child no longer runs in a job.

**Still open.** The exit signal is refused, and not carried. A vfork's child that exits without executing a program still sends SIGCHLD.
