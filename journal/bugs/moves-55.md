# moves-55: a JVM's move was now and then refused on a busy machine

`software_event_loops` failed once under heavy load, with "it holds /sys/fs/cgroup/.../memory.limit_in_bytes". A JVM keeps looking at such files, and a program that holds one is let run for a moment in case it closes it. It got eight such respites, 36 ms in all, and any of its threads' running used one up.

**Found by** a test that failed now and then.

It now gets 24, 300 ms in all. `move-waits-300-ms-for-a-kernel-file-to-be-closed` holds us to that. The failure was seen only once, so no test shows that it is enough. A program that keeps such a file open is refused that much later.

**It was not enough.** The same test failed again on a busy machine, with `memory.stat`. Each of a JVM's looks is several trapped calls, so a compiler thread that is short of processor time can be in one at every stop.
A cgroup's file that is open for reading no longer keeps a program from moving. It stays open where it was, and reads go there, as they go to the old cgroup's file when Linux moves a process to another.
To open it again would fail where the destination has no such cgroup, and a copy of its text would give a monitor the same figures for ever. The test is `program-that-is-reading-a-file-of-its-cgroup-moves`.
