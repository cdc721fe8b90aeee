# clients-1408: two leftover helpers that each hold one of two licences, and ask for one, deadlock

**Found by** an independent test of the mends to the clients.

**Cause,** from reading. The mend of [night-1008](night-1008.md). Each takes the other's licence for one that will come free. Version 0.3.0 hangs too.

**Open.** No fix has been tried. It is shown by `helpers-of-two-needs-do-not-wait-for-each-other`.
