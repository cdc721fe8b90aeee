# security-606: many waits for one job exhausted the daemons' memory

One user waited 30,000 times on each of eight nodes for a job with a large record. When it ended, daemons with a limit of 2 GiB died.

**Found by** an independent attack with an ordinary account.

**Cause.** Each wait was a question of its own, and each coordinator copied the record once for each, in one turn.

**Fix.** All who wait on one node for the same end share one question. One who joined it late, and is told that there is no such job, asks again, since that answer may be older than the call.
That alone did not pass the case, since each node still made all its own answers in one turn. So one user may also have only 4,096 waits open on a node.

**Cost.** A further wait fails with status 75.

**Test.** `many-waits-for-one-job-kill-no-node`.
