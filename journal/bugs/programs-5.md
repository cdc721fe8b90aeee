# programs-5: our own interruptions cut calls short

A moved `dd` of `/dev/urandom` gave a short file with status 0. A blocked signal or a refused move cut `send` and `recv(MSG_WAITALL)` short, and gave `EINTR` from `connect`. The kernel takes a ptrace stop for a signal, and only `write` and `writev` were continued.

One table in `calls/interrupted.cc` now has each call that a stop ends early, what it transfers, when Linux would have transferred all of it, and its timeout. The count and the deadline travel in a move, so the image's version has risen.

Tests: `dd-makes-a-whole-file-although-it-is-moved`, `refused-move-does-not-cut-a-transfer-short`, `blocked-signal-does-not-cut-a-transfer-short`, `interrupted-calls-of-every-shape-go-on`, `blocked-signal-does-not-cut-short-a-message-with-room-for-descriptors`.

**Still open.** A part is still returned by `recvmmsg`, `sendmmsg`, `splice` and `pwritev2`, whose callers must expect one anyway, and by `recvmsg(MSG_WAITALL)` with room for descriptors, where going on could lose one. `refused-move-does-not-cut-short-a-message-with-room-for-descriptors` shows it.

A user sees: A move, even a refused one, can make `recvmsg` with `MSG_WAITALL` and room for descriptors return only a part of its bytes.
