# room-73: named files in /dev/shm do not count against a need's memory

A frame under `need -m 64M` wrote 300 MiB to files in `/dev/shm`, closed them, and exited with 0. The meter weighs processes and the nameless files that they have open, and a closed file belongs to no process.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

Only the kernel knows who filled such a file, so only a limit by cgroup can hold it. To charge a program for the named files that it has open would kill one that only reads a shared cache, as in [room-50](room-50.md), and would miss this case.

**Mended for the package, and a stated limit without it.** The packaged service had no cgroup unless the operator edited both the unit and `vpd.toml`. It now has `Delegate=memory`, and passes `--default-cgroup`.
If that cannot be used, as under version 1, the daemon says so and starts with soft limits. `tests/debian/cases/memory-limits.sh` runs with no setting.

A daemon that was started by hand has no cgroup of its own to divide. There the frame's results are right, and the machine's own shortage of memory still closes it to needs.
`need-without-a-cgroup-is-held-to-its-memory-in-mapped-files-of-dev-shm` asserts what is promised.

**An attempt failed** ([the patch](../paths/charge-filled-files.patch)). It charged a file to the need's program that had opened it empty and only for writing, until another need's program opened it for writing. That passed the case below.
But an independent test had a frame killed for a cache that its script or `vsh` had filled, since those opens are not seen (streams-3502, `need-does-not-pay-for-a-cache-that-its-script-fills` and `need-does-not-pay-for-a-cache-that-another-need-fills-by-a-redirection`).
It also missed files that were appended to, renamed or open for reading too (streams-3505). We took it out: who opened a file does not show who filled it.

**Open.** Where the daemon has no cgroup, a frame's files in `/dev/shm` do not count against `need -m`, so it can take the memory of other frames.
The cases `need-is-held-to-its-memory-in-named-files-of-dev-shm` and `need-is-held-to-its-memory-however-it-fills-dev-shm` ask for the right result, and are expected to fail.
