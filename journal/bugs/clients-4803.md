# clients-4803: a socket on stdin is no socket under `need --retry`

Found by an independent test of the fixes to the clients.

Under `need --retry`, a program whose stdin is a socket gets ENOTSOCK from `recv` and `send`, even on the socket's own node, and a TCP socket's peer has no name.

**Cause.** `Rewind::keep_count` makes the program get a proxy, and `Streams::lend_late` lends only regular files, so `go_home` is refused at home.

**Fix.** Only an end of an unnamed pair of stream sockets is watched, which is what a proxy claims to be. For a socket's own calls the program is lent the real one, and that attempt is not tried again.

**Cost.** Any other socket on stdin is back under [clients-3006](clients-3006.md).

**Test.** `retried-need-can-use-a-socket-on-its-stdin`, `retried-need-can-use-any-socket-on-its-stdin` and `retried-need-gets-no-empty-input-after-a-recv`.
