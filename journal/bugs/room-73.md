# room-73: named files in /dev/shm do not count against a need's memory

A frame under `need -m 64M` wrote 300 MiB to files in `/dev/shm`, closed them, and exited with 0. The meter weighs processes and the nameless files that they have open, and a closed file belongs to no process.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

**Still open.** Only the kernel knows who filled such a file, so only a limit by cgroup can hold it. To charge a program for the named files that it has open would kill one that only reads a shared cache, as in [room-50](room-50.md), and would miss this case.
No fix has been tried. The case is `need-is-held-to-its-memory-in-named-files-of-dev-shm`.

A user sees: unless the daemon has been given a cgroup, a frame can exceed its memory limit by writing files in `/dev/shm`.
