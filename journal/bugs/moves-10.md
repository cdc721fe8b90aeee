# moves-10: copying ahead made `epoll_wait` give `EINTR` with no signal

Each round interrupts the program's threads. If a thread was just entering a trapped call, the trap used up the interrupt but left the kernel's mark of a pending signal. The call was let go unwatched, and ended at once with `EINTR`.

**Found by** an independent review of version 0.2.0 (f0d7619).

A thread that is let go from a trap with an interrupt outstanding is now interrupted again, so that it stops after the call, which is then made again.

Test: `moves-of-a-large-program-interrupt-no-call`. It costs one more stop, rarely.
