# operator-9401: a worker that missed a restore stopped the farm, and put its old settings back

A worker was cut off while etcd was restored. When it returned no job started, and after the restart that the logs asked for, a revoked ticket worked and a count was as it had been.

**Found by** an independent test of the operator's tools.

**Cause.** The restored charter kept its cluster's name, so the worker took it for its own store gone back, and wrote its own charter over it.

**Fix.** [A restore begins a new cluster](../restores-begin-a-cluster.md). A daemon from before ends its processes and starts again.

**Cost.** Two new fields in the charter. Views are numbered from over 500,000 after a restore.

**Test.** `restored-farm-outlasts-the-return-of-a-worker-that-was-cut-off`, `Restore.ADaemonFromBeforeItWritesNothingAndStartsAgain`, `night-of-restores-loses-no-picture-revocation-or-setting`.

**What is left.** [operator-9409](operator-9409.md).
