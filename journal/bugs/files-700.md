# files-700: some stale pages outlast an epoch

A program that has mapped a shared file and closed it reads the old bytes after waiting for a far child that renamed and changed the file, with status 0.
By the same cause, a file keeps its old bytes on a machine where a program of another job or node has it open for writing.

**Found by** reasoning about what [epochs](../epochs.md) cannot reach. The second form has no case, since the imitation of NFS drops a file's pages at each open. We saw it on real NFS only within one job and node, where it is mended.

**Cause.** NFS drops these pages only when told to. The agent tells it through the file's path, which is gone in the first form. In the second it does not know of the writer.

**Still open.** For the first, the agent could keep a descriptor for each mapped file, but must close it at `munmap`, which is not trapped. For the second, dropping every file's pages at first sight would make each job read its textures again.

**Test.** `renamed-mapped-file-shows-its-changes-on-nfs`.
