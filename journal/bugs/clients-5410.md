# clients-5410: a far frame's lock keeps its script's node from being drained

Found by an independent test of the fixes to the clients. **Open.**

A script's node cannot be drained while its `need -o`, on another machine, holds a `flock` on a file opened with `9>lock`.

**Cause.** As in [clients-5400](clients-5400.md), the file no longer comes to the frame's node (`src/streams/home/sole_holders.cc:60`), so the lock is taken at the script's and cannot leave it.

**Fix.** As for [clients-5400](clients-5400.md).

**Test.** `drain-is-not-held-up-by-a-far-frames-side-lock`.
