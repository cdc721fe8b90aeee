# core-7: a flood of SIGCONT grew the daemon without limit

No sender is refused SIGCONT, or a signal that is ignored, yet both were queued if caught or blocked. In a full queue they now merge with one that is
pending.

Test: `flood-of-sigcont-takes-no-node-down`.
