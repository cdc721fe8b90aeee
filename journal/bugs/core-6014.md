# core-6014: a program whose first thread has ended loses appended lines

Found by an independent test of the core.

Once a program's first thread has left by `pthread_exit`, its appends to a shared log overwrite those of other machines, and the job fails. Its `pidfd_open` fails too, as do `splice` and `sendfile` on a far stream.

**Cause.** `RealFd::borrow` (`native/trace/real_fd.h:38`) takes a descriptor from the process's first thread, which has none once it has ended. `put_proxy_in_place` (`native/calls/logs.cc:69`) and some 15 other callers in `native/calls` give it `real_pid()`.

**Fix.** The first thread never exits before the others (`native/calls/first_thread.cc`). It wakes its joiner, abandons its robust mutexes, and sleeps with all signals blocked. So such a program can move too: `program-moves-and-ends-after-its-first-thread-has-left`. One with a seccomp filter of its own still exits, since that filter might forbid those calls.

**Test.** `frames-append-to-one-log-after-their-first-threads-end`, `later-thread-opens-a-pidfd-after-the-first-has-ended`.
