# room-81: a default need missed `fexecve`, and broke `execveat`

Under `vp run --need`, a program that was executed by `fexecve` ran without waiting for room or licences. One that was executed by `execveat`, from a folder's descriptor that the call closed, was "not found".

**Found by** [an independent attack on the fixes to stopped clients, attaching and room](../readings/jobs.md).

The kernel names such a program `/dev/fd/N` or `/dev/fd/N/NAME`, and that was taken for its path. The descriptor is now followed, or the program's own file is used if the descriptor has been closed.

The case is `default-need-holds-a-program-that-is-executed-by-descriptor`. It has no cost.
