# core-401: a client never reached its own machine's node on a large farm

A drain had sent a client away from its machine's node, and the secret was then changed. When its present node stopped, no other machine took its ticket, and it hung although its own node was up.

**Found by** an independent test of the operator's tools.

**Cause.** A node that the client has left is tried last, and each search begins anew and ends after 750 ms. Eight silent addresses used that up.

**Fix.** After a search that ran out of time, the next one tries the nodes of the client's machine first, even those that it has left.

**Test.** `client-finds-its-own-node-again-on-a-large-farm-after-the-secret-has-changed`.
