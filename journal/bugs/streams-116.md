# streams-116: a view never settled if a pipe's last reader ended while its busy writer's node was silent

It was found by reading. The close of a last reader is answered once every node has given back its credit. A dead node's credit was dropped only in a settled view, and no view settles while a close is unanswered.
So the reader's exit was never reported, and whatever else needs a settled view waited too.

**Found by** reading the code. Who read it was not recorded.

Now a close waits only for the credit of living nodes, and is looked at again in each new view. The case is `reader-ends-while-its-busy-writers-node-is-silent`. There is no cost.
