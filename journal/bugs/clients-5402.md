# clients-5402: the socket on a retried need's stdin is never writable

Found by an independent test of the fixes to the clients. **Open.**

Under `need --retry`, a socket pair on stdin says that it is read-only, and never polls as writable. A Python `send` with a timeout times out, and Node.js gets EPIPE.

**Cause.** `Rewind::keep_count` (`src/shell/rewind.cc`) has the program given a proxy, which is the read end of a pipe. Neither `poll` nor `F_GETFL` has the real socket lent.

**Test.** `retried-need-can-wait-to-write-to-the-socket-on-its-stdin`.
