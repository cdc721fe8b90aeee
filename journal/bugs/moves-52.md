# moves-52: small silent changes in a move

A program that has called `mlockall` with `MCL_FUTURE` now stays on its node: `future-memory-stays-locked-through-a-move`. A daemon that cannot make a time namespace now refuses a move that would put the monotonic clock forward by more than a second, as it already refused one that would turn it back. That has no test, since all our machines share one clock. Its cost is that daemons without root move running programs only within a machine, in practice.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

The alarm of a program that executes `vsh` is programs-12, and the timeouts of sockets and the fast timers are programs-13.

A nameless file's inode number is [moves-20](moves-20.md). The freeze does not count toward the timeout of `select` or `ppoll`, just as a stop does not on Linux.

**An edge came twice,** since a new epoll descriptor reports every target that is ready, and `/proc` does not say which of them the old one had yet to report. The frozen program is now made to collect its events, and to put them back with `EPOLL_CTL_MOD`.
The copy swallows the edges that were not among them. That could lose an edge which came during the move, so the program stays unless such a target is an eventfd, a pipe or a socket pair of its own. That is the cost, and the image has one more field.
Tests: `moved-program-hears-of-an-edge-once`, `moved-program-hears-of-each-edge-once`.

Of K30, a fast timer's overruns are programs-71. A socket's timeout may still last longer after a stop, but never less long, and Linux promises no more. K54 is no bug: each of its refusals is loud, and leaves the program running.
