# room-300: a program was killed for memory while the node that had room for it was paused

A program that had asked for nothing outgrew its node. The only node with enough memory was paused for less than a lease, and the program was ended because "no node had enough for it".

**Found by** an independent test of room and retries.

The search for a destination passed over suspects. It now takes a suspect if no other node has enough, and then tries again later. So it does if the destination begins to drain, or dies, before the move.
The case is `short-pause-of-the-roomy-node-kills-nothing-for-memory`. The cost is that its own node stays short of memory until the suspect speaks or has its verdict.
