# clients-2702: a shot that is resumed while its mount is missing writes into the mount point

Found by an independent test of the mend of [clients-2211](clients-2211.md). **Open.**

It gives 0. Release 0.3.0 does the same.

**Cause.** Known in part: a resumed attempt does not await its mounts. Why the folder's identity does not stop it is not traced.

**Test.** `resumed-shot-does-not-write-under-a-missing-mount`.
