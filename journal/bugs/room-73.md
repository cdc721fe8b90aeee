# room-73: named files in /dev/shm do not count against a need's memory

A frame under `need -m 64M` wrote 300 MiB to files in `/dev/shm`, closed them, and exited with 0. The meter weighs processes and the nameless files that they have open, and a closed file belongs to no process.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

Only the kernel knows who filled such a file, so only a limit by cgroup can hold it. To charge a program for the named files that it has open would kill one that only reads a shared cache, as in [room-50](room-50.md), and would miss this case.

**Mended for the package, and a stated limit without it.** The packaged service had no cgroup unless the operator edited both the unit and `vpd.toml`. It now has `Delegate=memory`, and passes `--default-cgroup`.
If that cannot be used, as under version 1, the daemon says so and starts with soft limits. `tests/debian/cases/memory-limits.sh` runs with no setting.

A daemon that was started by hand has no cgroup of its own to divide. There the frame's results are right, and the machine's own shortage of memory still closes it to needs.
`need-without-a-cgroup-is-held-to-its-memory-in-mapped-files-of-dev-shm` asserts what is promised.

**Mended in part without a cgroup.** A file is charged to the need's program that opened it empty and only for writing, until another program of the job on that node opens it for writing (`native/calls/filled_files.cc`).
A forked program's files pass to its parent at its end. Our first test for "forked" was `Lineage::is_forked`, which an exec resets.
The cases are `need-is-held-to-its-memory-in-named-files-of-dev-shm` and `need-pays-for-the-files-that-it-fills-in-dev-shm-and-no-others`.

**Cost.** On a cluster of one machine, a need's opens for writing are trapped. A frame that had been over its memory unseen is now killed, as under the package.

**Left,** with no case. A closed file is not counted if it was opened to read too or to append, was renamed, or was made by `vsh` or by an ended child of it. Only a cgroup knows who filled those.
