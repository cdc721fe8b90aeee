# programs-1300: a need under `flock` did not leave its node

The fix of [programs-1003](programs-1003.md) kept a need on its node for every descriptor that keeps a move from happening, so `( flock 9; need render ) 9>lock` no longer spread.

**Found by** an independent test of that fix.

A move would open such a file anew, and lose its lock. A need leaves the description at its home, which keeps it. So files, folders and sockets are no obstacle to a need, as before.
The case is `need-under-a-frames-lock-runs-on-another-node`.
