# files-223: a lock on later bytes keeps out nobody on another machine, on a mount with local locks

Frames that locked the second byte of a file lost updates. Writers of an SQLite database with its default journal collided.

**Found by** an independent test of the differences from Linux that the documents admitted.

**Cause.** The fix of [files-54](files-54.md) claims only locks that begin with the first byte, each for the whole file.

**An attempt** gave each claim a range, claimed every record lock for its own bytes, and opened the file anew after a lock, since FUSE keeps its cache. Both cases passed. But locks that were free then waited for ever.
A claim outlasts its lock and is tested for all of its own range, so one that had been for the whole file kept every byte while any was held. And an `flock` clashed with other machines' record locks, which on one machine it never meets.
We took it out again. `frames-hold-a-byte-each-after-a-lock-of-the-whole-file` and `frame-writes-a-database-that-its-script-holds-by-flock` guard against it.

**Still open.** A recall must test only the overlap and narrow the claim, and `flock` needs claims of its own kind. The cases are `locks-on-later-bytes-hold-on-a-mount-with-local-locks` and `committed-rows-stay-in-a-plain-database-on-a-mount-with-local-locks`.

A user sees: on a mount with local locks, a record lock that does not begin with the first byte, as SQLite's do not, keeps out nobody on another machine, and updates can be lost with status 0.
