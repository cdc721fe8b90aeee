# streams-165: a detached job's `>/dev/fd/3` does not empty a file that it appends to

After `exec 3>>notes`, `echo second >/dev/fd/3` empties `notes` on Linux, and in a job with a client. In a detached job it appends.

**Found by** [an independent attack on the mends that followed c1bb838](../readings/mends-of-mends.md).

The fix of [streams-23](streams-23.md) spares a detached job's log under any descriptor, and takes every file that is open for appending for that log.

**Still open.** Only the job's first shell is told which file the log is. The job's record would have to name it; that was not built. To undo that fix would empty the log, which is worse. The case is `detached-job-empties-its-own-file-through-dev-fd`.

A user sees: In a detached job, `>/dev/fd/3` in `vsh` appends to a file that the script has open for appending, where Linux would empty it first.
