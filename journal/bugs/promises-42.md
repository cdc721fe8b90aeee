# promises-42: a ticket cannot reach a node that was down when it was fetched

The promise check met it twice in seed 720101, as a breach of P33. With no fault under way, `vp run` on a workstation gave 75 and "node 7 is not running", although node 7 was up. Its `VP_NODE` named that node, and its ticket had been fetched while the node was down.

**Found by** [the promise check](../promise-runs.md).

By reading, a client with no node of its own calls only the addresses that came with its ticket (`call_remotely` in `src/net/dialer.cc`), and asks none of those nodes for the one that it lacks. So no retry can succeed before a new ticket is fetched. A node that is added later should fare the same, but we did not try that.

**Still open.** `ticket-reaches-a-node-that-was-down-when-it-was-fetched` fails, also on 65b4eea. Its control passes. No fix was tried.

A user sees: On a workstation, `VP_NODE` cannot name a node that was down when the ticket was fetched: `vp` says that it is not running, until a new ticket is fetched.
