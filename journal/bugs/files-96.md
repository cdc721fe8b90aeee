# files-96: appends bypassed the keeper once a program had locked its log

A record lock on a log's proxy puts a real descriptor in its place ([streams-80](streams-80.md)). Appends through that were made with this machine's idea of the file's size, and overwrote lines from another machine, with status 0.
So were those to a log that was opened under a record lock, and those to an opening that had gone back to its holder for `flock` and been unlocked. And the keeper overwrote what was appended under a record lock.

**Found by** [an independent attack on the mends to files and logs](../readings/late-fixes.md).

**Fix.** The program keeps its real descriptor, but its writes stay trapped. Each append, with the lock or without, is made through a new opening, which goes to the keeper and learns the size there.
This goes by the file, so copies and inherited descriptors need no care. An opening that `flock` took back seeks its keeper again when it is written without the lock.

Putting the proxy back at the last unlock was not built: a lock also ends at any close, and to change only some of an opening's descriptors loses lines ([files-95](files-95.md)).

**Shown by** `frame-appends-to-a-log-that-it-once-locked`, `frame-appends-to-a-log-that-it-once-flocked` and `appends-with-and-without-a-record-lock-are-all-kept`.

**Cost.** Each such append costs as much as a shell's `>>` away from the keeper, and a move waits for it. The program loses its shortcuts. Its offset afterwards is the file's end, which may be past another writer's line unless it has the lock.
One that has a filter of its own, and opens such a log under a record lock, now fails its job.
Three programs that made 6,000 appends under one lock took 27 s on a busy machine, where they had taken 7 s, each with the start of their cluster.

[files-110](files-110.md) mended appends under `flock`.
