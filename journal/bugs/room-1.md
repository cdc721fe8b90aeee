# room-1: a drain killed healthy frames "for memory"

A frame that had been given 1 GiB by default was moved to a node with 200 MiB for each core, and was killed there. A renderer and three forked workers that shared one scene were killed after a move as well.

**Found by** an independent review of version 0.2.0 (f0d7619).

The default was worked out again for each destination. A move also gives each program its own copy of the pages that it shared, and nothing added those up beforehand.

The matcher now books a move for the amount of the first grant (`Booking::as_granted`). The mover refuses to begin if the anonymous memory of the programs, counted in full for each, is above that amount.

The cases are `drain-does-not-kill-a-frame-for-memory` and `drain-does-not-kill-forked-workers-for-memory`.

It costs availability: such needs stay where they are, and a drain names them.
