# moves-55: a JVM's move was now and then refused on a busy machine

`software_event_loops` failed once under heavy load, with "it holds /sys/fs/cgroup/.../memory.limit_in_bytes". A JVM keeps looking at such files, and a program that holds one is let run for a moment in case it closes it. It got eight such respites, 36 ms in all, and any of its threads' running used one up.

**Found by** a test that failed now and then.

It now gets 24, 300 ms in all. `move-waits-300-ms-for-a-kernel-file-to-be-closed` holds us to that. The failure was seen only once, so no test shows that it is enough. A program that keeps such a file open is refused that much later.
