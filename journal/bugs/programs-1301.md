# programs-1301: a removed file or a socket kept a need on its node

After the fix of [programs-1003](programs-1003.md), a long here-string on descriptor 3 did so.

**Found by** an independent test of that fix.

The cause and the fix are those of [programs-1300](programs-1300.md). The case is `need-in-a-loop-over-a-long-here-string-runs-on-another-node`.
