# programs-1005: the commands of one background function see different `/dev/shm`

**Open.** **Found by** an independent test of real programs.

A subshell of bash stays with its script, and sends each command to its seat. A folder that `mktemp` makes there is left away from the first process's machine, which fails the job.
And once any file is in the script's own `/dev/shm`, it ties every process there, so later commands cannot go to their seats.

To fetch the subshell to its folder would not do, since that same tie keeps it from going. A file would have to tie only its maker's family, as a semaphore does, and then other processes could miss it.
That was tried with [programs-1006](programs-1006.md)'s claims, by which a process could come back for a name. It worked, and was taken out with them. The case is `commands-of-one-background-function-share-their-dev-shm`.
