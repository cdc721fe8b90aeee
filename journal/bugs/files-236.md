# files-236: a lock outlasts its holder's exit if the file server is slow to close

This is what [programs-30](programs-30.md) left.

**Found by** an independent test of the differences from Linux that the documents admitted.

**Open at 5541b557.** An exit waits only a second for the home's close, since a change of view may be waiting for the same answer, and must not wait for a file server. The two waits would have to be parted. No fix was built.
The case is `lock-is-free-once-its-holders-exit-is-reported-though-close-is-slow`.

**Mended.** The home answers only when the file is closed, and after a second says that it is slow, which ends a view's wait. The holder waits while it is still on its node, since waves wait for an exit that is being reported.
SIGKILL passes a slow close, and the job then fails and says why: `holder-of-a-lock-can-be-killed-while-its-close-stalls`.

**Cost.** Nothing tells which real program has closed a file. So the exits of a job's programs on one node all wait for a stalled close of one of its locked files.
