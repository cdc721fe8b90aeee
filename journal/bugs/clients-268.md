# clients-268: `vp attach` during a stall can repeat a moving program's line

If `vp attach` is begun while the whole cluster is stalled, and a real program of the job is moved as the stall ends, a line of that program could go to both the old client and the new.

**Found by** [the promise check](../promise-runs.md), in seeds 810103 and 810113.

**Cause,** by reading, and not proved. The stall makes the client seem silent, so the program moves with its write unanswered, and makes it again at its destination. One client would know the repetition by its name.
But since [promises-10](promises-10.md) a new client is told only of the calls that were written behind, and not of the writes that waited for their answers.

**Mended.** The old client's gateway keeps the names of the last 16,384 writes that were answered after a silence, and the new client takes those for done.
The case `attach-during-a-stall-repeats-no-line` races. It failed in most runs before, and passed three of three after.

**A second cause,** proved by a trace. The case failed about once in a hundred runs. With a line every 3 ms in place of 200, and ten copies on four cores, it failed 5 times in 44.
The old gateway sends those names as soon as it has retired its client. The new client is served only once its attachment is stored, so the names could come first, and were dropped. On one node they nearly always did.
The new gateway then asked, and was told that there were none. It now keeps a word that comes early: `Client.ASuccessorRepeatsNoLineThoughItsPredecessorRetiredBeforeItWasServed`.
Our first guess was wrong: that the old client had left its stalled node, and its record had gone with the connection. The trace showed no such reconnection.
