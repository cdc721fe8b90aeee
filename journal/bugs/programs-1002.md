# programs-1002: a lock on a shared pipe excluded nobody

Frames that took turns by locking their stdout, as `make -O` does, each locked a proxy of their own.

**Found by** an independent test of real programs.

A program that locks another node's pipe now moves to its home, as one does for a record lock on a file, and locks the kernel's pipe there.
The cases are `lock-on-a-shared-pipe-keeps-its-writers-apart` and `far-pipes-give-what-the-kernels-do`. The cost is a move, and that such programs gather on one node.

**Then for the client's pipe or terminal,** which has no home to go to, and for a program that cannot go, such as a need's or `make -O` itself.
It claims the stream from a coordinator before it locks its proxy (`native/calls/stream_locks.cc`). The claim ends with the process, or when the kernel no longer shows the lock after an unlock or a close.
It first waits for the holder's output, which the next holder's could otherwise pass. The cases are `lock-on-the-clients-pipe-keeps-its-writers-apart` and `lock-on-a-pipe-ends-by-unlock-close-or-exit`.
A lock that changes nodes costs four messages or more, and a waiter tries about eight times a second.

**Mended.** A single machine's cluster now has the registrars for these locks too (`ties/stream_locks.h`): `lock-on-the-clients-pipe-keeps-a-single-machines-nodes-apart`. By reading, nothing is claimed for a shared lock, or one that begins after the first byte.
