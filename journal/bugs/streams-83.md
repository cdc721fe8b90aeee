# streams-83: two jobs' appends to one log overwrote each other

Each job had its own keeper for a log. Two jobs that were started on one machine could have them on two, and the file server then lost lines. Both jobs gave status 0.

**Found by** [an independent attack on the keepers of real programs' logs](../readings/streams.md).

**Fix.** All the jobs that began on one machine, whoever's they are, have one keeper for a log. Their registrar is that machine's first node. Each opening is still made with its own job's rights.
A claim for another job than the one that the keeper was named for goes by way of the keeper, which gives the log up if it is no longer in use. So a job that has ended draws no later job's log to its node.

**Shown by** `two-jobs-append-to-one-log-on-the-server` and `two-users-programs-append-to-one-log-on-the-server`.

**Cost.** A job's appends may wait for a node of another job that has the log open, or a file with the same inode number on another file system. A user who can choose such a number can so make another's appends slower,
and can fail a job whose program can have no proxy. We took that for less harm than lost lines: see [streams-155](streams-155.md). The nodes' messages about logs have changed, and there is one more.

**Limits.** Jobs that began on different machines have different keepers, and their appends are as on NFS.
