# streams-231: a job that closed its stdout did not close the client's

**Found by** an independent test of the differences from Linux that the documents admitted.

**Cause.** A client's stream was only a channel number, so nobody knew when the last process had closed it.

**Fix.** Each node knows whether it holds a job's piped stdout, or has bytes for it, and says so in the rows of a listing. Once a second the client asks about one process, whose node held it last time.
Only if that no longer does is the whole job listed. A listing meets every process once, through forks and moves, and a stream that nobody holds cannot be got back. When two listings find no holder, and nothing was written between them, the client closes its own.

**Tests.** `reader-sees-the-end-when-a-job-closes-its-output` and `output-stays-open-while-any-process-holds-it`.

**Cost.** One small request a second for each client whose stdout is a pipe. The end of file is about a second late, and 1 ms more for each process of a job that had to be listed before.

**Rejected.** To count holders as a pipe's are would put a message and its answer on the path of every node that a job reaches, and a silent client's node would then hold up the job's moves.

**Mended for `vp attach`.** Nodes now know whether they hold a job's stdout, of whatever kind the first client's was. An attached client asks for the job's record first, to learn whether it has retries.
The case is `reader-sees-the-end-when-an-attached-job-closes-its-output`.

**An attempt for `2>&1` failed** ([the patch](../paths/close-errors-with-output.patch)). It closed both streams once neither was held, and wrote `vp`'s later messages to its parent's stderr.
An independent test lost a notice of node failure that way, with status 0: a socket cannot be reopened, and in a file the parent's next lines overwrote it (streams-3501, the cases `loss-is-told-though-the-job-has-its-own-log-...`).
No message can follow an end of file, and a script that redirects its own streams is far commoner than one that waits for its reader, so we took it out. `reader-sees-the-end-when-a-job-closes-its-output-and-errors` is still expected to fail.

The poll stays. An event would need each node to tell the client that it has let go, and the client to know them all, which is the counting that was rejected above.

**Open** while the job has a retry left, and no fix keeps the promise of `--retry`. Take two runs that are alike until the job has closed its stdout. In one it then waits for the reader, so the pipe must be closed.
In the other its node then fails, and the next attempt must write to that pipe. To drop that attempt's output would be right only if it were the same as the first's.
The case is `reader-sees-the-end-when-a-job-with-a-retry-closes-its-output`.

**An independent reading of the argument.** It holds under `2>&1`, since the contract has `vp run` end by telling of a loss on that same stream. With a retry left it shows only that an early end of file and a later attempt's output cannot both be given, and the contract allows a loud failure in place of the hang. Left to try is to close the pipe, and fail aloud if a later attempt writes to it, much as a job that has read from a pipe is not run again.
