# membership-5: a coordinator that could not call etcd hung the farm at the next view

**How it showed.** Behind a firewall rule, after any node's restart, `vp ps` gave 75 and Ctrl-C never returned.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** No view settles until every coordinator has loaded the jobs' records, and nothing took the seat from one that could not.

**Fix.** A coordinator whose read of the store fails says so in its heartbeats, and goes on trying. One that has the store unseats it after 4 s of that. It gets no seat again until a read succeeds.

**Tests.** `ctrl-c-returns-beside-a-coordinator-that-cannot-reach-etcd`; `LastingFaults.AMachineThatCannotCallTheStoreHoldsNobodyUp`.

**Cost.** A view that comes in the first 9 s or so of the fault waits for the rest of them. A worker with the same fault is found only when it gets a seat, which takes as long again. `Heartbeat` changed.
