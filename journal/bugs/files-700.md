# files-700: some stale pages outlast an epoch

A program that has mapped a shared file and closed it reads the old bytes after waiting for a far child that renamed and changed the file, with status 0.
By the same cause, a file keeps its old bytes on a machine where a program of another job or node has it open for writing.

**Found by** reasoning about what [epochs](../epochs.md) cannot reach. The second form has no case, since the imitation of NFS drops a file's pages at each open. We saw it on real NFS only within one job and node, where it is mended.

**Cause.** NFS drops these pages only when told to. The agent tells it through the file's path, which is gone in the first form. In the second it does not know of the writer.

**Mended.** On a farm, `mmap` of data is now trapped, and the agent holds the file by an `O_PATH` descriptor. It lets go when the job removes the file, when the program ends, or within 2 s of the last `munmap`.
The other way was for root to open `/proc/PID/map_files`, which would have had the spawner wait for file servers.

| For the second form | Why not, or why |
|---|---|
| Tell all agents of a machine which files jobs have opened for writing | It misses a writer that is no job's, and a file that is renamed |
| Drop the pages of files that changed since the job began | It misses a change before the job |
| Drop every file's pages at a job's first sight | Each job would read its textures again |
| **Drop them once for each version, user and node** | Built. The spawner keeps each user's table, which outlasts agents. The version is read after the open, which has just fetched it, so a warm frame makes no more requests |

**Tests.** `renamed-mapped-file-shows-its-changes-on-nfs`, and in the guest `pages-beside-another-writer`.

The table of dropped versions lives in the spawner, which used to end after 2 s with no job. So each frame that came to an idle node read all its textures again. A node with a mount that keeps pages now keeps its spawner: `node-that-was-idle-still-knows-which-textures-it-has-read`.
