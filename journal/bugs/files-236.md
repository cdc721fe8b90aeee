# files-236: a lock outlasts its holder's exit if the file server is slow to close

This is what [programs-30](programs-30.md) left.

**Found by** an independent test of the differences from Linux that the documents admitted.

**Still open.** An exit waits only a second for the home's close, since a change of view may be waiting for the same answer, and must not wait for a file server. The two waits would have to be parted. No fix was built.
The case is `lock-is-free-once-its-holders-exit-is-reported-though-close-is-slow`.

A user sees: if the file server takes over a second to close a locked file, its `flock` is still held when its holder's exit is reported.
