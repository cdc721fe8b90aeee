# programs-76: a process knows of only eight subreapers

The documents gave this as a difference, but it is not what Linux does. Each process carries the list of its subreapers, which is bounded.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

**Refused aloud.** `PR_SET_CHILD_SUBREAPER` fails in a process that has eight subreapers above it, and `vp run` says why. If a ninth begins above the eight, the job fails.
To lift the bound would cost each fork a deposit with every subreaper, each naming all the nearer ones.

**Tests.** `ninth-subreaper-is-refused-aloud`. `ninth-subreaper-adopts-an-orphan` passes too, but only since it ignores the refusals.

**Open.** Only eight subreapers can be nested.
The case `eleven-subreapers-can-be-nested` asks for the right result, and is expected to fail.
