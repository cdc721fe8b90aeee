# limits-10: one user's group signals made a node deaf

A wave was weighed by its members on the sender's node, where there may be none. So each node kept 512 waves under way for a group of 150,000, and
wrote them off every 100 ms.

**Found by** an independent review of version 0.2.0 (f0d7619), which staged what was already on record as a limit.

A wave now reports the most members that it met on one node, and later waves weigh that. Until it is known, a node has 4 under way to one target. The
time before a write-off grows with the members that are being visited, so a slow node is not sent ever more.

A first attempt allowed 32, and counted no members for them. They were written off every 100 ms before any answer came, and the case still failed.

Test: `flood-of-group-signals-deafens-no-node`.

It costs a number in each answer to a wave. While a node is silent, a user's storm of signals to a large group reaches the other members more slowly.

**The case was at its limit.** On a host with slow memory it failed 8 runs of 10 with 9c80b441, ten at a time, and 9 of 10 later. Four fifths of the node's time went into fetching the 150,000 members, one after another.
A wave now asks for each member's memory 16 places ahead. The victim's four steps then took 7 to 8 s in three runs, beside 20 s with 9c80b441.
