# K30: small silent changes in a move

Two of these are mended here. A program that has called `mlockall` with `MCL_FUTURE` now stays on its node: `future-memory-stays-locked-through-a-move`. A daemon that cannot make a time namespace now refuses a move that would put the monotonic clock forward by more than a second, as it already refused one that would turn it back. That has no test, since all our machines share one clock. Its cost is that daemons without root move running programs only within a machine, in practice.

The alarm of a program that executes `vsh` is programs-12, and the timeouts of sockets and the fast timers are programs-13.

**Still open.** After a move, a nameless file has a new inode number, an edge-triggered target that is ready is reported once more, and the freeze does not count toward the timeout of `select` or `ppoll`, just as a stop does not on Linux. The first is [moves-20](moves-20.md).
