# limits-15: a need was not held to its memory in a memfd

`need -m 64M` wrote 600 MiB to a memfd, and exited with 0. Only mapped pages were weighed.

**Found by** an independent review of version 0.2.0 (f0d7619), which staged what was already on record as a limit.

The meter now also counts the blocks of open files that live in memory and have no name: a memfd, or a file that was removed from `/dev/shm`. Each counts once for a need, however many of its programs have it open or mapped.

The case is `need-is-held-to-its-memory-in-a-memfd`.

Each look at a program that has run now reads the links of its descriptors.
