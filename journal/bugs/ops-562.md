# ops-562: `vp drain MACHINE` gave 0 while one of its daemons was out

That daemon had been paused past its verdict. It then rejoined, open to work, and switching the machine off killed frames.

**Found by** an independent test of the core's promises.

**Cause.** Only the nodes in the view were drained, and the others were passed over in silence.

**Fix.** Once the others are empty, the command names a node that is out and did not leave in good order, and gives 75. The case is `drained-machine-stays-empty-when-a-paused-daemon-returns`.

**Cost.** If such a node never returns, its machine gives 0 only when it is drained by the numbers of its other nodes.
