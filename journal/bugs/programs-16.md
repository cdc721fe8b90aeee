# programs-16: signals that were lost or changed

A program started with `&` never got a SIGINT that it had blocked and was waiting for, since the core discarded it as ignored. For a real program the core now queues it, and the agent decides by the real mask. Test: `background-server-gets-the-sigint-that-it-waits-for`.

**Found by** an independent review of version 0.2.0 (f0d7619).

A child made by `clone` with another exit signal sent SIGCHLD, and a plain `wait` collected it. The parent's table now has the child's signal, and a wait without `__WALL` or `__WCLONE` passes over such a child. Test: `child-ends-with-the-signal-that-clone-was-given`. That case also accepts a refusal, so `hidden-child-is-collected-only-on-request` asks for the real thing.

A wait with `__WCLONE` now passes over ordinary children: `wait-for-clones-leaves-an-ordinary-child`.

**Still open.** A vfork's child and a sibling always send SIGCHLD. An exec resets the signal, but the parent learns of that only when the child ends. A report after the exec could be overtaken by the new program's output, and one before it would be wrong if it failed.
`plain-wait-collects-a-clone-that-has-executed-a-program` shows it.

A user sees: A plain `wait` gives `ECHILD` for a running child that `clone` made with another exit signal than SIGCHLD, even after its exec.
