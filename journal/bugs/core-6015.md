# core-6015: a program whose first thread has ended is not flushed

Found by an independent test of the core.

On a FUSE mount that caches writes, a reader on another machine sees the old picture after a program whose first thread has ended has written it and said so through a pipe.

**Cause.** `flush_file` (`native/process/open_files.cc`) cannot borrow the descriptor, as in core-6014, and falls back on `statx`. NFS flushes for that, but FUSE does not.

**Fix.** The first thread never exits before the others (`native/calls/first_thread.cc`). It wakes its joiner, abandons its robust mutexes, and sleeps with all signals blocked. So such a program can move too: `program-moves-and-ends-after-its-first-thread-has-left`. One with a seccomp filter of its own still exits, since that filter might forbid those calls.

**Test.** `later-threads-picture-is-seen-after-the-first-thread-has-ended`.
