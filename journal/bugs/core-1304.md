# core-1304: a daemon crashed as it started, if its scratch had been moved into place

Found by an independent test of the fix for [operator-1001](operator-1001.md), which caused it.

**Cause.** The order of the mounts made the scratch seem covered, and the daemon's constructor then stopped a membership that did not exist yet.

**Fix.** The first review waits for the loop. It compares the list of mounts with what that same list gave at the start.

**Test.** `daemon-starts-with-a-scratch-that-was-moved-into-place`.
