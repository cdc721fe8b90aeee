# clients-263: `vp run --detach` gave 75 for a job that ran

If the connection was reset or the node died between the request and its answer, `vp run --detach` gave 75. The job ran to its end all the same, so a retry rendered the shot twice, and nobody had the first ID.

**Found by** an independent test of the clients.

**Cause.** The client could not tell which job was its own, and a detached job is never hung up.

**Fix.** The job's record keeps the client's token. A client that has lost the answer asks the same node to `settle run`, which waits for a start that is under way and refuses one that has not come yet. If that node is down, it waits for the verdict.
It then looks for its token in the list of jobs, and prints that job's ID, or starts the job afresh (`client/lost_start.h`).

It still gives 75 for a job that node failure has killed and that will not be run again. So it does, saying that the job may have begun, if it can reach no node for 12 s, or cannot reach that one for 20 s although it lives.

**Tests.** `detached-job-that-gave-75-does-not-run` and `detached-job-runs-once-if-its-node-dies-before-it-answers`.

**Cost.** A new request. After such a loss the command takes longer, and lists all jobs.
