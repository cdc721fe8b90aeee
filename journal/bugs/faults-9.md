# faults-9: The foreground command was not hung up when node failure killed its shell

Only the node on which a job's first process ended sent the hang-up.

The client's node now sends it when the job's record says that the first process was lost.

`foreground-command-is-hung-up-when-its-shell-is-lost` shows it.

It has no cost.
