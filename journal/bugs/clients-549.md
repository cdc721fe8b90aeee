# clients-549: a revoked ticket gave 75 at a node that was down when it was fetched

With `VP_NODE` naming that node, `vp` said for ever that it was not running.

**Found by** the promise check.

**Cause.** The ticket had no address for the node. The others refused to give it, and that refusal was dropped.

**Fix.** It is passed on, with status 1.

**Test.** `revoked-ticket-is-refused-at-a-node-that-was-down-when-it-was-fetched`.
