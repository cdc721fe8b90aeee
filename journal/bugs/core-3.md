# core-3: `vp drain` returned 0 while an exit status was still only on that node

A program ended on a draining node while the home of its locked file was slow. The drain returned, the node was stopped, and the parent heard "killed by node failure".
The report was waiting for its descriptors to close, and was in none of the tables that `Kernel::is_dispensable` counted.

**Found by** an independent review of version 0.2.0 (f0d7619).

It now also counts all that is in `InFlight`, the one table of hand-offs, which has every exit until the parent acknowledges it. It counts children that are yet to be placed,
and output that the node keeps for a job, too.

The case is `status-survives-a-drain-beside-a-slow-node`. A drain now waits for such a slow node.
