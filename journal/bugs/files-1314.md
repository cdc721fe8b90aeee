# files-1314: `mprotect` on the file server made a mapping writable unnoticed

Found by an independent test of the mends to shared files. One frame's part was lost, with status 0.

**Cause.** The agent knew of a mapping only if its pages needed flushing, which those on its own disk do not. So neither `mprotect` nor a fork was followed there.

**Fix.** It also holds a writable shared mapping of a file on its own disk, outside the local places, but flushes nothing for it. The job then fails aloud, as for any [twice-mapped file](files-230.md).

**Cost.** A program that maps such an opening without `PROT_WRITE` has its `mprotect` and `mremap` trapped.

That has since been deleted, as a file server [takes no work](../shared-folders.md#the-file-server-as-a-worker).

**Test,** for two clients. `picture-that-two-clients-map-is-whole-or-fails-aloud`.

**Still open.** The job now fails aloud, but its picture is not whole: `mapped-picture-is-whole-though-mprotect-made-it-writable`.
