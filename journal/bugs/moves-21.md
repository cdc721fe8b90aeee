# moves-21: placed subshells of `vsh` that append to one shared log lose lines

With `{ ./prepare; ./frame >>log; } &` for each frame, each subshell opens the log on the machine where it was placed. As on NFS, appends from two machines overwrite each other, and the status is 0. Under bash the subshells stay beside their parent, and the log is whole.

**Still open.** [files-10](files-10.md) mends only a `>>` that comes no later than a background command's first work. To keep every subshell that has one beside its parent would stop ordinary shots from spreading. The mend would be to open such a file at the job's home node from afar, which streams cannot do yet. Test: `subshells-append-to-one-log-on-the-server`.
