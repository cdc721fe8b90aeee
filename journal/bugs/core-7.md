# core-7: a flood of SIGCONT grew the daemon without limit

No sender was refused SIGCONT, or a signal that is ignored, yet both were queued if caught or blocked. In a full queue a SIGCONT now merges with one that is
pending. An ignored signal that is blocked is refused like any other.

**Found by** an independent review of version 0.2.0 (f0d7619).

The test is `flood-of-sigcont-takes-no-node-down`.

A first fix let the ignored signals merge too. The simulator's random schedules then lost a blocked SIGCHLD that its parent later caught (seed 1513654340236,
at that commit). The scenario `full-and-ignored` stages that.
