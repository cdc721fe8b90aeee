# promises-22: the reader of an empty pipe is killed if the node that it has just left dies

The contract kills a reader for lost input only if a living writer's bytes were lost (P110). In seed 620101 of the promise check a pipe had been empty for 4.5 s when its reader moved from node 16 to node 3.
Node 16 was killed about 0.1 s later, in a view that had not settled, and the reader was killed for lost input. The contract does not allow that.

**Found by** [the promise check](../promise-runs.md).

The cause is from reading. A pipe whose writer is on another node stays exposed for as long as all its readers are at its home, since `Exposure::review` looks only at one with a reader elsewhere.
So a reader that leaves is assured only 25 to 50 ms later. In a settled view the pipe follows it at once, and the same staging passed eight times of eight. In any other view the pipe stays behind.

Now the home looks at the pipe as soon as another node holds its read end. If it is empty, the assurance leaves ahead of the move's commit.

The case is `reader-of-an-empty-pipe-outlives-the-node-that-it-has-just-left`, which races. [streams-115](streams-115.md) is a sibling, and [streams-117](streams-117.md) has what is left of P110.

Cost: after a new node has begun to read an empty pipe, the next write from another node waits one round trip, for the warning.
