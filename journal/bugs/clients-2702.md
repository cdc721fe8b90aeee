# clients-2702: a shot that is resumed while its mount is missing writes into the mount point

Found by an independent test of the mend of [clients-2211](clients-2211.md).

It gives 0. Release 0.3.0 does the same.

**Cause.** A resumed attempt does not await its mounts, and may take another folder at its path for one that was restored.

**Fix.** The attempt waits until the farm's list has a living holder of the mount that the job's directory was on, for as long as an automatic one does: two minutes. Only then does `vp resume` refuse, and the job can still be resumed later.

**First attempt.** `vp resume` refused at once. That kept the mount point clean, but gave no picture.

**Second attempt.** It waited, but one loaded run in about sixty still wrote into the mount point. That run could not be repeated. Reading showed two gaps, and both are closed. A mount that only the job's own machine was known to have was not awaited while that machine was suspected or lost, which a case shows. And the coordinator's own mounts counted, though other nodes avoid the mount point only by the farm's list.

**Tests.** `resumed-shot-goes-on-when-its-mount-is-back`, `resumed-shot-waits-for-a-mount-that-only-its-lost-machine-had` and `resumed-shot-does-not-write-under-a-missing-mount`.
