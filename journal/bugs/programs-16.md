# programs-16: signals that were lost or changed

A program started with `&` never got a SIGINT that it had blocked and was waiting for, since the core discarded it as ignored. For a real program the core now queues it, and the agent decides by the real mask. Test: `background-server-gets-the-sigint-that-it-waits-for`.

**Found by** an independent review of version 0.2.0 (f0d7619).

A child made by `clone` with another exit signal sent SIGCHLD, and a plain `wait` collected it. The parent's table now has the child's signal, and a wait without `__WALL` or `__WCLONE` passes over such a child. Test: `child-ends-with-the-signal-that-clone-was-given`. That case also accepts a refusal, so `hidden-child-is-collected-only-on-request` asks for the real thing.

A wait with `__WCLONE` now passes over ordinary children: `wait-for-clones-leaves-an-ordinary-child`.

An exec resets the signal, but the parent learnt of that only when the child ended, so a plain `wait` gave `ECHILD` meanwhile. A report after the exec could be overtaken by the new program's output, and one before it would be wrong if it failed.
So such a child now reports its exec, and the new program does not begin until the parent has answered. That costs it one round trip; no other child pays.
Tests: `plain-wait-collects-a-clone-that-has-executed-a-program` and `plain-wait-collects-a-clone-that-executes-programs-anywhere`.

A vfork's child and a sibling are taken to send SIGCHLD from the start.
