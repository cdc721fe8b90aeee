# room-50: a frame was killed for a memfd that it had only inherited

A launcher kept 200 MiB in a memfd, and its frame under `need -m 64M` was killed for memory without having touched it. The fix of limits-15 charged every nameless file in memory to whoever had it open.

**Found by** [an independent attack on the fixes for real programs and for room](../readings/programs.md).

A need's program now notes the files of that kind with which it starts, and neither it nor its descendants are charged for those, except for the pages that they map. Programs outside a need are not searched for such files at all, so their looks cost what they did before limits-15.

The case is `frame-is-not-killed-for-a-memfd-that-it-inherits`. What a frame writes to an inherited memfd is not counted, just as what it writes to a named file in `/dev/shm` is not. If it had such a file, none that it has open at a move counts afterwards. The image of a program has one more field.
