# core-302: a client could not turn to nodes that had joined after it connected

A `vp run` that began on a farm of one machine hung when its daemon died, though its job ran on a node that had been added.

**Found by** an independent test of the operator's tools.

A client got a ticket only if there was another machine when it connected, and the ticket's addresses were renewed only each hour. A node now gives or renews them 100 ms after a view that has a new member.
The case is `client-finds-a-node-that-was-added-after-its-job-began`.

Whether a caller is inside a job must be decided as it connects, so a cluster on one machine now reads `/proc` for each client too. Each client of a node's own machine gets a message when nodes join.
