# known-8: the history and `vp usage` leave out the time of a need's descendants after its command has ended

The history and `vp usage` leave out the time of a need's descendants after its command has ended, and use during a move.

**Found by** an independent test of version 0.3.0.

**Cause.** An attempt's line was written when its command ended.

**Fix.** The line is still written then, so that `vp failures` has a frame whose parent has been told of it. If descendants hold the room for another 250 ms or more, a second account replaces it, with `lingered`. That makes the scribe write the job's file anew, once a round.

To hold the first line back was rejected, since a node's death would then list a finished frame as lost. A separate kind of line would have changed every reader.

**What is left.** Descendants count only on the node where the command ended, and only if that lives until they end. The time for which a moving frame is frozen between two nodes is charged to nobody.

**Test.** `history-counts-the-room-that-a-frames-descendants-hold`.
