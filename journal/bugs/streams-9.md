# streams-9: lines were lost although their writer's later message had been seen

A writer at a pipe's home exposed the pipe only when it ended or moved. If the node died after the writer had printed "all sent", a reader elsewhere took the
loss for the end of its input.

**Found by** an independent review of version 0.2.0 (f0d7619).

Now any write to another stream, any signal, a move and the placing of a child first expose the pipes that the process, or an ancestor on its node, may have
written to. A pipe that turns out to be empty is assured again at once.

Tests: the cases `lines-before-a-seen-message-are-safe` and `lines-before-a-childs-message-are-safe`. Cost: such an act waits for a round trip to the pipe's
readers, if they had been assured. A reader is killed for lost input in more of the cases where its writer dies.
