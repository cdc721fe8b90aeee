# promises-22: the reader of an empty pipe is killed if the node that it has just left dies

The contract kills a reader for lost input only if a living writer's bytes were lost (P110). In seed 620101 of the promise check a pipe had been empty for 4.5 s when its reader moved from node 16 to node 3.
Node 16 was killed about 0.1 s later, in a view that had not settled, and the reader was killed for lost input. docs/promises.md admits as much, but the contract does not allow it.

The cause is from reading. A pipe whose writer is on another node stays exposed for as long as all its readers are at its home, since `Exposure::review` looks only at one with a reader elsewhere.
So a reader that leaves is assured only 25 to 50 ms later. In a settled view the pipe follows it at once, and the same staging passed eight times of eight. In any other view the pipe stays behind.
A reader could be assured of an empty pipe before its move commits.

**Still open.** The case `reader-of-an-empty-pipe-outlives-the-node-that-it-has-just-left` races. It failed six times of seven on 8a24290, and in its one run on 513b4df. Its control passes.

A user sees: if a process moves while another node is failing, and the node that it left dies within a twentieth of a second, it is killed for lost input although its pipe was empty.
