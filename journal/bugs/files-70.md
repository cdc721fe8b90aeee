# files-70: a lock in /tmp was forgotten when its holder went to another node of its machine

A shell took a lock, and moved to its machine's other node. A second later a frame on another machine got the same lock.

**Found by** [an independent reading of the late fixes](../readings/late-fixes.md).

**Cause.** A claim was its node's, and was dropped once the job had no process there. It was also lost with that node, though the open file was on another. And a `flock`
through a descriptor that another node of the machine kept open claimed nothing.

**Fix.** A node now keeps a claim until its neighbours have said three times in a row that the job has no process with them. When a node dies, its neighbours presume a claim on each local file that their processes
have open. A presumed claim keeps others out until a test shows the lock to be free, but lets nobody in. A `flock` on another node's descriptor first asks for the file's name.

**Shown by** `lock-in-tmp-holds-when-its-holder-changes-nodes`. `lock-in-tmp-holds-while-other-machines-fail` takes claims through deaths and restarts, and passed before the fix too.

**Cost.** A node that has a claim for a job with no process there asks its neighbours once a second. A view in which a neighbour has died has two more messages for each open local file.

**Limits.** No claim is presumed for a file on a shared path (files-54), or for one that was opened since the node last looked at the process.
