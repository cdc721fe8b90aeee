# clients-546: a job whose client had vanished wrote into nothing, and found a false end of its input

After `vp run` was killed, a trap's `cat part && rm part` lost both. A job that ignored SIGHUP replaced a list with the few lines that it had read, and gave 0.

**Found by** an independent test of the clients.

**Cause.** A job that has been hung up has no client, and its streams were served like those of one that was started so: writes succeeded, and reads found the end.

**Fix.** Its writes to a stdout that is no terminal fail with `EIO`. A read of a stdin that is a file waits for the signal or for the end of the grace, since most readers take an error for the end too.

**Tests.** `hung-up-job-keeps-the-part-that-it-cannot-hand-over` and `hung-up-job-finds-no-end-in-the-middle-of-its-input`.

**Cost.** A handler that gives up when it cannot write to that stdout, as under `set -e`, does not finish.

**A failed attempt.** At first every write failed, and every read but the terminal's waited. An independent attack showed that a handler then saved nothing if it first printed to stderr, or read `/dev/null`.
`hung-up-job-that-prints-a-line-still-saves-its-work` and `hung-up-job-finds-the-end-of-an-empty-input` guard that.
A read that waits asks again twice a second, since a new client would not know of it: `attach-gives-input-to-a-hung-up-jobs-reader`.

**Still open.** A node cannot tell a pipe that was cut off from `/dev/null`, or from one that had ended. The case is `hung-up-job-finds-no-end-in-the-middle-of-its-piped-input`.

**A second failed attempt.** Every read of a stdin that is no terminal was made to wait, and writes were left alone. That case passed, but `hung-up-job-finds-the-end-of-an-empty-input` failed.
So did the same script with a pipe that it had read to its end: the handler was killed at the end of the grace with no checkpoint, which it saves today. So it is not enough to tell `/dev/null` apart at the start.
The end of the input would have to be in the job's record before any reader is told of it, which was not built.

A user sees: if `vp run` is killed while its stdin is a pipe, a job that outlasts the SIGHUP finds the end of its input there, and may act on a part as if it were the whole.
