# streams-231: a job that closed its stdout did not close the client's

**Found by** an independent test of the differences from Linux that the documents admitted.

**Cause.** A client's stream was only a channel number, so nobody knew when the last process had closed it.

**Fix.** Each node knows whether it holds a job's piped stdout, or has bytes for it, and says so in the rows of a listing. Once a second the client asks about one process, whose node held it last time.
Only if that no longer does is the whole job listed. A listing meets every process once, through forks and moves, and a stream that nobody holds cannot be got back. When two listings find no holder, and nothing was written between them, the client closes its own.

**Tests.** `reader-sees-the-end-when-a-job-closes-its-output` and `output-stays-open-while-any-process-holds-it`.

**Cost.** One small request a second for each client whose stdout is a pipe. The end of file is about a second late, and 1 ms more for each process of a job that had to be listed before.

**Rejected.** To count holders as a pipe's are would put a message and its answer on the path of every node that a job reaches, and a silent client's node would then hold up the job's moves.

**Open** if the job has `--retry`, whose next attempt needs the stream; after `vp attach`; and if stderr is the same pipe, since `vp` keeps that for its own messages.
The case is `reader-sees-the-end-when-a-job-closes-its-output-and-errors`.
