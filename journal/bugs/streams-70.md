# streams-70: a shared log could have two keepers, or a keeper that did not know its size

`subshells-append-to-one-log-on-the-server` lost a line, with status 0, about once in fifty runs on a busy machine. The fix of [moves-21](moves-21.md) had three faults.

**Found by** [an independent reading of the late fixes](../readings/late-fixes.md) and by a case that failed now and then, each for a part.

**The one that showed.** When two processes on one machine create a file at once, the file system may drop the name that one of them has used. The kernel then calls that opening
`log (deleted)`, although the name still leads to it. Logs were known by their paths, so this was another log, with a keeper of its own. A trace of the file server showed
the creator's machine writing at offset 0 after the keeper had, and `/proc` showed the false mark in 9 runs of 120. Such a file could not be drained or inherited either.
The mark is now left out if the name leads to the same file. And a log is known by its inode, so that a second name makes no second keeper.

**A stale size.** A node could open a log, and become its keeper only after another had appended to it and given it up. It then wrote at the size that it had seen at the open.
Each opening now asks the server for the size once it is at the keeper, and before it is written.

**A node that takes no work** gave a log up as soon as it was offered an opening, even while its own still wrote. It now sends those to the node that asks, and gives the log up when they have left.

Tests: the cases `log-is-whole-though-a-machine-forgets-its-name` and `log-is-whole-though-an-open-of-it-is-slow`, which failed every time, and `Logs` in `tests/streams`.
Those run on a simulated disk that caches sizes as NFS does, through drains, moves and nodes' failures.

Cost: a second call to the agent for each `>>` on a farm, and a question to the file server whenever a file that appends is measured.

An opening whose name another machine has changed meanwhile cannot be opened again at the keeper: see [streams-81](streams-81.md).
