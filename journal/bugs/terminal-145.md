# terminal-145: a user could fill a node's memory with `client exited`

The request came with the fix of [terminal-70](terminal-70.md). It was answered at once, and each one left a look at the job's record, which was kept for as long as its connection stood by.
When the connection closed they were all made again: 500 requests cost 15,000 messages in two seconds.

**Found by** [an independent reading of the fixes to pipes and killed clients](../readings/pipes.md).

Now a node keeps one such look for each attachment, and a connection has one such request at a time, which is answered when the record has been read.

The test is `Witnesses.OneThatTellsOfAnExitAgainAndAgainLeavesNoMoreToDo`. There is no cost.
