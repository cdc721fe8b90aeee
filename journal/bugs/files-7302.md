# files-7302: a picture that its file server maps too loses a part

A worker serves a mount that the farm ignores. A frame there and one on a client map one picture for writing. One part is lost, and the job gave 0.

**Found by** testing a limit that had been stated by reading. It is what [chance-7101](chance-7101.md) left.

**Cause.** On the server the file is on the machine's own disk, so its mapping is not listed. [The server of a declared folder](../shared-folders.md#the-file-server-as-a-worker) takes no work, but an ignored mount has no marker to find it by.

**Fix.** A mapping that can write a file on the machine's own disk is now listed too, by its inode alone. The registrar matches that with a served file of the same inode on another machine, and never with another own disk,
since machines that were set up alike have like inodes. The second mapper then goes to the first, or the job fails if the file changes, as between two clients. That limit is [the manual's](../../docs/machines.md#differences-that-remain).

To refuse every such mapping on an ignored mount would have been simpler, and would have broken sound jobs on farms whose server is no worker.

**Cost.** Such a mapping outside the local places waits for one round trip, and counts among the 12,288 names that a job may have listed on a node. A chance match of inodes can fail a job only if that file changes meanwhile.
A match is not verified, so it can be a second old.

**Open.** It is loud, and not mended: the picture still loses a part, as in [files-230](files-230.md). `picture-that-its-server-maps-too-gets-both-parts` is expected to fail.

**Test** that it is loud. `picture-that-its-server-maps-too-is-whole-or-fails-aloud`, in both orders.
