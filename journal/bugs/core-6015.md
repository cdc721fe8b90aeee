# core-6015: a program whose first thread has ended is not flushed

Found by an independent test of the core.

On a FUSE mount that caches writes, a reader on another machine sees the old picture after a program whose first thread has ended has written it and said so through a pipe.

**Cause.** `flush_file` (`native/process/open_files.cc`) cannot borrow the descriptor, as in core-6014, and falls back on `statx`. NFS flushes for that, but FUSE does not.

**Fix.** None yet.

**Test.** `later-threads-picture-is-seen-after-the-first-thread-has-ended`.
