# clients-546: a job whose client has vanished writes into nothing, and finds a false end of its input

After `vp run` was killed, a trap's `cat part && rm part` lost both. A job that ignored SIGHUP replaced a list with the few lines that it had read, and gave 0.

**Found by** an independent test of the clients.

**Cause.** A job that has been hung up has no client, and its streams are served like those of one that was started so: writes succeed, and reads find the end.

**Three attempts failed,** each because a SIGHUP handler no longer saved its checkpoint. Independent attacks found that of the first two.
1. Every write failed, and every read but the terminal's waited for the end of the grace. A handler saved nothing if it first printed a line, or read `/dev/null`.
2. Only writes to a stdout that is no terminal failed, and only reads of a file waited. A handler still saved nothing if it printed to a log or to `/dev/null`, or read a file that had already ended.
3. Every read of a stdin that is no terminal waited, and writes were left alone. A handler that read a pipe which had already ended saved nothing.

We undid the second, since a handler that prints a line and then saves is commoner than one that removes what it has printed.
These guard against such harm: `hung-up-job-that-prints-a-line-still-saves-its-work`, `hung-up-job-whose-output-is-thrown-away-still-saves-its-work`, `hung-up-job-finds-the-end-of-an-empty-input`,
`hung-up-job-finds-the-end-of-a-file-that-it-has-read-whole` and `attach-gives-input-to-a-hung-up-jobs-reader`.

**Open at 2262ee74.** The true end of the input would have to be in the job's record before any reader is told of it, which was not built. The cases are `hung-up-job-keeps-the-part-that-it-cannot-hand-over`, `hung-up-job-finds-no-end-in-the-middle-of-its-input`, `hung-up-job-finds-no-end-in-the-middle-of-its-piped-input`.

**Mended.** Output goes to `vp-J.out`. The client tells its node whether its input is at its end, and the hang-up records that. Any other read waits, and is not given `EIO`, which `while read` would take for the end. [The design](../redirected-files.md) has the rest.
