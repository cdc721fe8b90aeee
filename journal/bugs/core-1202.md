# core-1202: a child of `posix_spawn` escaped a signal to its group

**Found by** an independent test of the core.

**Cause.** A fork gives way to a signal that its thread can take, but glibc blocks them all. Linux gives the child those that come once `clone` has been entered. Our trap makes that time long, and we gave it none.

**Fix.** A thread notes each signal to its group, session or job that finds it forking, and the child gets those that it blocks (`ForkSignals`).
So does one that finds it just before a `vfork`, with every signal blocked and no other call to make first. Linux leaves that gap, but here a thread may be kept in it for long.
To copy all that is pending would be wrong: POSIX gives a child none of what its parent had earlier.

**Tests.** `no-spawned-child-escapes-a-group-signal`, and for the opposite mistake `child-does-not-get-a-group-signal-that-its-parent-had-first`.

**Cost.** A thread that such a signal finds running is stepped through one call. `Hold` and `Fork`, between a daemon and its agent, carry whole signals.
