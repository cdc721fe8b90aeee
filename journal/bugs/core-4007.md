# core-4007: a refused move cuts a read short

Found by an independent test of the core.

A refused move, or a lapse of the lease, cuts short a read that waits for a whole record by `SO_RCVLOWAT` or a terminal's `VMIN`.

**Cause.** `Interrupted::is_cut_short` (`native/calls/interrupted.cc:93`) takes up a short `read` only on a memory device, and a short `recv` only under `MSG_WAITALL`.

**Fix.** A move looks at the program's sockets and devices before it stops it. A lapsed lease still cuts such a read short, as SIGSTOP does on Linux.

**Test.** `refused-move-does-not-cut-a-read-short`.
