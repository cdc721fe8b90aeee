# files-840: a process sees old names and attributes on NFS

Frames read the old scene, a parent found 2 frames of 6 after `wait`, and a second pass overwrote kept frames, all with status 0.

**Found by** [the first run on real NFS](../real-nfs.md).

**Cause.** vproc flushed the writer's data, but nothing refreshed the reader's caches. NFS keeps present and missing names for 30 to 60 s, and attributes for 3 to 60 s.

**Mended** by [epochs](../epochs.md). A mount on which they cannot work, such as NFS 3 with default options, is refused aloud.

**Tests.** The cases `*-on-nfs`, which `make test-debian` also runs on real NFS.
