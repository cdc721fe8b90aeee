# streams-16: a file redirected to `vp run` was a pipe inside, so `head` ate the rest

The client refused seeks and file calls, and its streams were all shown as pipes.

**Found by** an independent review of version 0.2.0 (f0d7619).

A standard input that is a regular file is now one inside the job: the client serves `lseek`, `fstat` and `pread` on it. It cannot be mapped.

Test: the case `head-leaves-the-rest-of-a-redirected-file`. Cost: those calls wait for the client. In the request that starts a job, the field that said whether
a stream is a terminal has a third value.

**Still open.** Stdout and stderr still look like pipes, so a program that would seek in its output, as ffmpeg does, writes it as it would to a pipe. To show
them as files would make the start of every program wait for the client, which may be stopped.
The case `program-can-seek-in-the-jobs-redirected-output` shows it.

A user sees: with `vp run encoder >movie` the program takes its output for a pipe, so it cannot go back to fill in a header.
