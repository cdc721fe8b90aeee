# shell-22: a `vsh` that inherited an ignored SIGCHLD hung at its first child

With that disposition no status is kept. A shell now gives SIGCHLD its default action when it starts, as dash does.

Test: `script-runs-when-its-parent-ignores-sigchld`.
