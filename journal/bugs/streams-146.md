# streams-146: credit that was given during a recall was never recalled

It was found by reading, in the fix of [promises-12](promises-12.md). A home recalls credit once, when its last known reader closes. In a view that has not settled another reader may then appear, and a writer get credit.
When that reader closed too, the home waited for credit that it had never asked for. The closes went unanswered, and so neither reader's exit was reported until that writer closed.

**Found by** [an independent reading of the fixes to pipes and killed clients](../readings/pipes.md).

Now no credit is given while a recall is under way. The test is `Races.NoCreditEscapesARecallThatIsUnderWay`. There is no cost.
