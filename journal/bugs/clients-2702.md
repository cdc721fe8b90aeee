# clients-2702: a shot that is resumed while its mount is missing writes into the mount point

Found by an independent test of the mend of [clients-2211](clients-2211.md).

It gives 0. Release 0.3.0 does the same.

**Cause.** A resumed attempt does not await its mounts, and may take another folder at its path for one that was restored.

**Fix.** `vp resume` refuses while no machine has the mount that the job's directory was on.

**Test.** `resumed-shot-does-not-write-under-a-missing-mount`.
