# streams-411: a program gets neither SIGIO nor POLLHUP from the job's input

`O_ASYNC` on the job's stdin or a far pipe is accepted, and SIGIO never comes. At the end of the client's piped stdin, `poll` gives `POLLIN` and not `POLLHUP`.
A read of such a pipe by `io_submit` used to hang. Since [streams-584](streams-584.md) it gives `EINVAL`, and `vp run` says why: `program-reads-the-jobs-piped-input-with-io-submit`.

**Found by** an independent test of the clients.

**Cause,** which has not been traced. These calls reach the pipe that stands in for the stream, and are not trapped.

**Still open.** No fix has been tried.

`program-hears-of-its-input-by-sigio-and-hangup` shows it, and is expected to fail.
