# clients-4803: a socket on stdin is no socket under `need --retry`

Found by an independent test of the fixes to the clients. **Open.**

Under `need --retry`, a program whose stdin is a socket gets ENOTSOCK from `recv` and `send`, even on the socket's own node, and a TCP socket's peer has no name.

**Cause.** `Rewind::keep_count` (`src/shell/rewind.cc:121`) makes the program get a proxy, and `Streams::lend_late` (`src/streams/streams.cc:292`) lends only regular files, so `go_home` is refused at home.

**Test.** `retried-need-can-use-a-socket-on-its-stdin`.
