# One table of what passes news

**The problem.** Open files are flushed before news leaves a machine, and refreshed when it comes. The code listed the calls that need that, so each call that it lacked
gave stale bytes in silence: [files-1001](bugs/files-1001.md), [-1002](bugs/files-1002.md), [-1004](bugs/files-1004.md) and [-1012](bugs/files-1012.md).

**The choice.** `native/process/news_table.cc` has a rule for each of the 362 calls in the kernel's header, and a carrier for each kind of proxy.
A call that it lacks flushes before and refreshes after, and a unit test fails on it. The table judges only calls that the filter traps.

A call on a far file's proxy had three options. They were weighed by reading, and not timed.

| Option | What it costs |
|---|---|
| Always sweep | A frame that logs to a far file would flush its picture, and ask the server about each texture, at every line |
| Ask the file's home for its inode, and wait | A round trip at the first call, inside a handler that may have an `Io` set aside |
| Ask without waiting, and sweep until the answer has come (chosen) | One needless sweep, or a few. After that only a program, or circle, that has the same inode open or mapped sweeps |

Only the inode's number is compared, since a false match costs only a sweep.

**The seeded test.** `seeded-changes-to-shared-files-look-as-on-one-kernel` draws writes, appends, stores, renames and reads, through kept, fresh and inherited descriptors,
and passes each turn on by one kind of news alone. Its control shows that its model is one kernel's.
