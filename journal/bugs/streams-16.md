# streams-16: a file redirected to `vp run` was a pipe inside, so `head` ate the rest

The client refused seeks and file calls, and its streams were all shown as pipes.

**Found by** an independent review of version 0.2.0 (f0d7619).

A standard input that is a regular file is now one inside the job: the client serves `lseek`, `fstat` and `pread` on it. It cannot be mapped.

Test: the case `head-leaves-the-rest-of-a-redirected-file`. Cost: those calls wait for the client. In the request that starts a job, the field that said whether
a stream is a terminal has a third value.

**Open at 2262ee74.** Stdout and stderr still look like pipes, so a program that would seek in its output, as ffmpeg does, writes it as it would to a pipe. To show
them as files would make the start of every program wait for the client, which may be stopped.
The case `program-can-seek-in-the-jobs-redirected-output` shows it.

**Mended.** Stdout and stderr are regular files inside the job, and the client makes the calls. A program's `fstat` of them therefore waits while the client is stopped. [The design](../redirected-files.md) has the rest.
