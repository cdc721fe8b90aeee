# promises-42: a ticket cannot reach a node that was down when it was fetched

The promise check met it twice in seed 720101, as a breach of P33. With no fault under way, `vp run` on a workstation gave 75 and "node 7 is not running", although node 7 was up. Its `VP_NODE` named that node, and its ticket had been fetched while the node was down.

**Found by** [the promise check](../promise-runs.md).

A client with no node of its own called only the addresses that came with its ticket, and asked none of those nodes for the one that it lacked. The same held for a node that was added later, or given another address.

Now, when the node that `VP_NODE` names does not answer, such a client asks another for the list of nodes, and calls again if that gives a new address.
The case is `ticket-reaches-a-node-that-was-down-when-it-was-fetched`. It costs one more connection before `vp` says that a node is not running.
