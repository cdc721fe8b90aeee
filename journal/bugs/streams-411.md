# streams-411: a program gets neither SIGIO nor POLLHUP from the job's input

`O_ASYNC` on the job's stdin or a far pipe is accepted, and SIGIO never comes. At the end of the client's piped stdin, `poll` gives `POLLIN` and not `POLLHUP`.
A read of such a pipe by `io_submit` used to hang. Since [streams-584](streams-584.md) it gives `EINVAL`, and `vp run` says why: `program-reads-the-jobs-piped-input-with-io-submit`.

**Found by** an independent test of the clients.

**Cause,** which has not been traced. These calls reach the pipe that stands in for the stream, and are not trapped.

**Open at 5541b557.** No fix has been tried.

`program-hears-of-its-input-by-sigio-and-hangup` shows it, and is expected to fail.

**Mended** for `POLLHUP`: the client's piped input now hangs its proxy up, as a far pipe does.

**Refused aloud** for `O_ASYNC` and `FIOASYNC`, which give `EINVAL`, and `vp run` says why. To send SIGIO, the agent would have to keep a request waiting at the stream's home for a program that makes no call.
`io_submit` stays refused in the same way. A pipe between two programs on one node is the kernel's, and takes both.
The cases, which had demanded Linux's result, now take that or the refusal: `program-hears-of-its-input-by-sigio-and-hangup` and `program-reads-the-jobs-piped-input-with-io-submit`.

**Open.** `O_ASYNC` and `io_submit` are refused on the job's own streams and on another node's pipes.
The cases `program-gets-sigio-from-the-jobs-input` and `io-submit-gets-the-jobs-piped-input` ask for the right result, and are expected to fail.
