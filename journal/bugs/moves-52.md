# moves-52: small silent changes in a move

A user sees: after a move, an edge-triggered epoll target that is still ready is reported once more.

Two of these are mended here. A program that has called `mlockall` with `MCL_FUTURE` now stays on its node: `future-memory-stays-locked-through-a-move`. A daemon that cannot make a time namespace now refuses a move that would put the monotonic clock forward by more than a second, as it already refused one that would turn it back. That has no test, since all our machines share one clock. Its cost is that daemons without root move running programs only within a machine, in practice.

The alarm of a program that executes `vsh` is programs-12, and the timeouts of sockets and the fast timers are programs-13.

A nameless file's inode number is [moves-20](moves-20.md). The freeze does not count toward the timeout of `select` or `ppoll`, just as a stop does not on Linux.

**Still open.** A new epoll descriptor reports every target that is ready, and `/proc` does not say which of them the old one had yet to report. To swallow those reports could lose an edge that came during the move, and hang the program, which is worse. No fix was built. Test: `moved-program-hears-of-an-edge-once`.
