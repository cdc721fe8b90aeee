# operator-1013: a late file server ended every retried job

Found by an independent test of the operator's tools. After a power cut the daemons were back before the file server, and each next attempt ended with 126.

**Cause.** The directory was looked for once.

**Fix.** An attempt that the cluster begins by itself waits for its directory, and says so.

**Cost.** If the directory has been removed, it waits until it is killed.

**Not mended.** While no machine has a mount, nothing waits for it unless the job's directory is below it.

**Tests.** `retried-job-goes-on-after-a-power-cut-though-its-file-server-is-late`.
