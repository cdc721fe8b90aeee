# programs-1302: each lock of a far pipe tried a move again

After the fix of [programs-1002](programs-1002.md), a frame that could not move took 20 ms for each line that it locked.

**Found by** an independent test of that fix.

The daemon now remembers the first refusal for as long as the process stays on that node. The case is `frame-that-locks-its-log-pipe-for-each-line-is-not-slowed`.
