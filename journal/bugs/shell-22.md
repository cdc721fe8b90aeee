# shell-22: a `vsh` that inherited an ignored SIGCHLD hung at its first child

With that disposition no status is kept. A shell now gives SIGCHLD its default action when it starts, as dash does.

**Found by** an independent review of version 0.2.0 (f0d7619).

Test: `script-runs-when-its-parent-ignores-sigchld`.
