# faults-9: The foreground command was not hung up when node failure killed its shell

Only the node on which a job's first process ended sent the hang-up.

**Found by** the promise check, in an independent review of version 0.2.0 (f0d7619).

The client's node now sends it when the job's record says that the first process was lost.

`foreground-command-is-hung-up-when-its-shell-is-lost` shows it.

It has no cost.
