# membership-300: a node that is two relays away is removed

The contract says that a node "is routed round if any path works". A path has at most one relay (K44), so a machine that has TCP only with one that has it only with a third loses its work.

**Found by** staging the limits that the documents admit.

**Still open.** `node-two-relays-away-keeps-its-work` shows it. The contract's condition for removal holds too, since full-size probes fail with most of several nodes that reach each other.
Longer paths would need each node to know the others' links, and not only its own: see [data paths](../data-paths.md). That has not been tried.

A user sees: a node whose data can reach the others only through two relays is removed, and its processes are killed by node failure.
