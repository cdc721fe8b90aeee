# core-6002: epoll misses a stream that another thread adds

Found by an independent test of the core.

A thread that waits in `epoll_wait` never hears of the job's input or a far pipe that another thread adds meanwhile. Nor does it if the number that was added has since been closed, while a copy stays open.

**Cause.** `poll` (`native/calls/waiting.cc`) lists the set's streams once, as the wait begins, and `epoll_ctl` is not trapped. So nobody makes the new proxy ready. `add_targets` also looks each target up by its number, and not by its inode.

**Fix.** None yet.

**Test.** `event-loop-hears-of-input-that-another-thread-adds`.
