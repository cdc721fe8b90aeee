# programs-5: our own interruptions cut calls short

A moved `dd` of `/dev/urandom` gave a short file with status 0. A blocked signal or a refused move cut `send` and `recv(MSG_WAITALL)` short, and gave `EINTR` from `connect`. The kernel takes a ptrace stop for a signal, and only `write` and `writev` were continued.

**Found by** an independent review of version 0.2.0 (f0d7619).

One table in `calls/interrupted.cc` now has each call that a stop ends early, what it transfers, when Linux would have transferred all of it, and its timeout. The count and the deadline travel in a move, so the image's version has risen.

Tests: `dd-makes-a-whole-file-although-it-is-moved`, `refused-move-does-not-cut-a-transfer-short`, `blocked-signal-does-not-cut-a-transfer-short`, `interrupted-calls-of-every-shape-go-on`, `blocked-signal-does-not-cut-short-a-message-with-room-for-descriptors`.

Four more calls now go on. `recvmsg` with room for control data does so with the same room, unless it has got descriptors, at which Linux stops too. `sendmmsg` finishes its last message and sends the others, and `pwritev2` without an offset or flags is a `writev`.
Older kernels leave the interruption of `recvmmsg` in the socket as the next call's error, and that is taken out; this was not run on one. `splice` may return a part on Linux at any time.
Tests: `refused-move-does-not-cut-short-a-message-with-room-for-descriptors`, `refused-moves-do-not-cut-short-a-batch-or-lose-a-descriptor`.
