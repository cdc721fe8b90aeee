# streams-411: a program gets neither SIGIO nor POLLHUP from the job's input

`O_ASYNC` on the job's stdin or a far pipe is accepted, and SIGIO never comes. At the end of the client's piped stdin, `poll` gives `POLLIN` and not `POLLHUP`.
A read by `io_submit` from the client's stdin or a far file was seen to hang, and has no case.

**Found by** an independent test of the clients.

**Cause,** which has not been traced. These calls reach the pipe that stands in for the stream, and are not trapped.

**Still open.** No fix has been tried.

`program-hears-of-its-input-by-sigio-and-hangup` shows it, and is expected to fail.
