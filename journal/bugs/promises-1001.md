# promises-1001: a job that was continued in a stall of etcd was never retried

Found by an independent test of the promises. STOP and CONT both gave 0. The job ran, lost its node, and waited to be continued.

**Cause.** Each `vp kill` changed the record in the background, by what it had read there, so the two could cross.

**Fix.** The node of the first process records that process's own count of stops. A signal changes the record only once that process has gone, and its caller then waits.

**Tests.** `job-continued-in-a-stall-of-etcd-is-retried`, `Rerun.ItIsHeldBackOnlyIfTheLastSignalWasAStopThoughTheStoreStalls`.
