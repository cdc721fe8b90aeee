# core-1004: in a drain, a job just under its limit could not fork

**Found by** an independent test of the core.

A job's tracker adds up the shares that nodes report. When many processes moved, the destination's report could come before the source's, and the sum was then too large.
Now the tracker first asks each node with a share for an answer, which follows that node's earlier reports, and counts the least share that it has had meanwhile. Those all held at the moment of asking.

The case is `job-below-its-limit-forks-during-a-drain`.

**Cost.** A job that runs away is stopped a round trip later, and a silent node's share does not count. The messages `RecountJob` and `JobRecounted` are new, and are sent only at the limit.
