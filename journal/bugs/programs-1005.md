# programs-1005: the commands of one background function saw different `/dev/shm`

**Found by** an independent test of real programs.

**Cause.** A subshell of bash stays with its script, and sends each command to its seat. A folder that `mktemp` made there was left away from the first process's machine, which failed the job.
And any file in the script's own `/dev/shm` tied every process there, so the subshell could not follow.

**Fix.** A parent other than the job's first process is fetched to what its child has left, as in `local_places`. Other processes' files do not hold it back, since it can now [come back for them](programs-1006.md).

To pass the folder to any process on that machine would not do. That one may end first, and its ancestors would then fail the job for a folder which is still in use.

**Test.** `commands-of-one-background-function-share-their-dev-shm`. **Cost.** A move of the parent.
