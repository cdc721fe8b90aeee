# files-1009: two machines mapped one picture unnoticed

Found by an independent test of the shared files of 0.3.0.

Two frames each filled their part of a picture, one part was lost, and the status was 0. It took a rename, a second link, a fork or `mprotect`.

**Cause.** Mappers were listed by path, by the PID that called `mmap`, and only if that call asked to write.

**Fix.** A mapped file is also listed by its inode and birth. A child inherits its parent's entries until it executes a program.
A program that maps a writable opening without `PROT_WRITE` gets a filter that traps `mprotect`. A file that has been renamed is found by its inode to be judged.
The job then fails aloud, as the documents promise.

To count every such mapping as writable at once was rejected: SQLite and LMDB map so, and write by `pwrite`.

**Tests.** `picture-that-is-renamed-while-mapped-gets-both-frames-parts`, `picture-that-mprotect-makes-writable-gets-both-frames-parts` and `picture-that-a-forked-child-fills-gets-both-frames-parts`.

**Cost.** A second question to the registrar for each file that is mapped for writing.

**What remains** is [files-2101](files-2101.md), on unknown FUSE mounts, and [files-2102](files-2102.md), on the file server.
