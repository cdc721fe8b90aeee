# clients-1006: Ctrl-C's grace ran out while a node kept pausing

A trap that needed 1 s of its 2 s was killed, though its node had been paused for nearly all that time.

**Found by** an independent test of the clients.

A slice of the grace in which a node was silent was given back, but only eight times, so that a job on an overloaded farm would still end. Now every such slice is given back, but for 20 ms.
The case is `grace-does-not-run-while-a-node-keeps-pausing`.

**Cost.** Where every roll takes 300 ms, SIGKILL comes after about 80 s, and not 10. A second Ctrl-C is as prompt as ever. A node that pauses a hundred times still uses up the grace.
