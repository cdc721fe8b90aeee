# shell-587: a signal for a standalone `vsh`'s group missed its subshells

After `timeout 2 vsh shot`, `kill -- -PGID` or `kill %1`, loops in `( ... ) &` ran on and started more work.

**Found by** an independent test of the clients.

**Cause.** Subshells live in the process that runs the node. That is in the same real group, but it left its copy of the signal unread.

**Fix.** It now gives SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1 and SIGUSR2, if a process sent them, to the subshells of the script's group. The script itself and real programs get copies of their own, so each has the signal once.

Test: `timeout-ends-a-lone-shells-background-subshells`. It costs nothing. What the same test found of SIGSTOP and SIGKILL is in [shell-6](shell-6.md).
