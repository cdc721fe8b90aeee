# keeper-9309: a restart kills a kept frame that creates many files

**Found by** an independent test of kept frames. 4 of 10 plain restarts discarded and killed the frame. During a stall of the coordinators, all NFS on its machine hung.

**Cause.** The watch was frozen first, and a thread that waited for fanotify's answer inside `openat(O_CREAT)` never came to rest.

**Fix.** The watch now [traces each call on a path](../watching-kept-frames.md). A thread that waits for it is in a ptrace stop, before its call has begun.

**Tests.** `kept-frame-that-writes-many-files-goes-on-after-a-restart`, `stall-of-the-coordinators-leaves-nfs-open-beside-a-kept-frame`.
