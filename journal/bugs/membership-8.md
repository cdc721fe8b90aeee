# membership-8: a node whose packets came 4 s late was never removed, and hung the farm

**How it showed.** It was listed as up and ran nothing. `vp ps` gave 75 and Ctrl-C never returned.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** Each grant had run out when it arrived, but counted as an answer, so the node never called itself deaf.

**Fix.** An answer counts only if it leaves at least one heartbeat of the lease. The node is otherwise deaf, and so gets a verdict. The same test applies to invitations, so it stays out ([membership-4](membership-4.md)).

**Tests.** `ctrl-c-returns-beside-a-node-whose-packets-come-late`; `LastingFaults.AMachineWhosePacketsComeLateHoldsNobodyUp`.

**Cost.** A node whose round trips to two coordinators stay between 3 and 3.5 s used to run by fits, and is now declared dead.
