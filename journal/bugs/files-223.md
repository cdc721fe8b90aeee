# files-223: a lock on later bytes kept out nobody on another machine, on a mount with local locks

Frames that locked the second byte of a file lost updates. Writers of an SQLite database with its default journal collided.

**Found by** an independent test of the differences from Linux that the documents admitted.

**Cause.** The fix of [files-54](files-54.md) claimed only locks that begin with the first byte, each for the whole file.

**A first attempt** gave each claim a range. But locks that were free then waited for ever.
A claim outlasts its lock and was tested for all of its own range, so one that had been for the whole file kept every byte while any was held. And an `flock` clashed with other machines' record locks, which on one machine it never meets.

**Fix.** On such a mount every record lock is claimed for its own bytes, and such a claim meets only others of its kind. A recalled claim that is not held is given up, as before.
If it is held and only a part of it is wanted, its node first suspends it, so that no more locks are taken by it, and then tests that part. If the part is free, the request names that grant, and the registrar passes over it.
The node must ask again before its next lock, and gets a new grant, which nobody has passed over. After a lock the agent opens the file anew, since FUSE keeps its cache through one.

To keep all users of such a file on one machine was not built: a program that holds one lock cannot move for the next, and frames that each hold a byte of their own would wait for each other.

**Tests.** `locks-on-later-bytes-hold-on-a-file-server`, `committed-rows-stay-in-a-plain-database-on-a-file-server`, `record-locks-clash-only-where-they-overlap-on-a-file-server`
and `wide-and-narrow-locks-lose-no-update-on-a-file-server`. `frames-hold-a-byte-each-after-a-lock-of-the-whole-file` and `frame-writes-a-database-that-its-script-holds-by-flock` guard against the first attempt.

**Cost.** Each record lock on a shared path reads the table of mounts. On such a mount, which includes all of FUSE, it also asks the daemon and drops the file's cache. The messages about claims have changed.

**Limits.** This is for one job ([files-222](files-222.md)). One that waits in its kernel for a range keeps other machines from all of that range meanwhile ([files-456](files-456.md)), and no deadlock is detected ([files-457](files-457.md)).
The fix also caused [files-450](files-450.md), [files-451](files-451.md) and [files-453](files-453.md), which were mended.
