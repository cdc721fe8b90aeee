# keeper-9320: a kept frame reads old bytes of a file that was changed under a lock

**Found by** a review of the limits that the manual stated. A script filled a cache under a lock, on another machine. The frame then took that lock, and saw the cache empty.

**Cause.** Nothing refreshed a kept frame's files after its start.

**Fix.** The watch now [traces each call on a path](../watching-kept-frames.md). A shared file's lock, or a signal from outside, begins a new epoch, and stale pages are dropped at an opening. Each frame drops a file's cached pages once, where a user's agents share that knowledge.

**What is left:** an unlock flushes only the locked file, as on any NFS client.

**Tests.** `kept-frame-sees-a-cache-that-was-written-under-its-lock`.
