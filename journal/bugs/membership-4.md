# membership-4: a machine that reached only one coordinator stopped every Ctrl-C and listing

**How it showed.** Its nodes were declared dead, readmitted at once, got no lease and died again, every 4 s. No view ever settled.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** One coordinator's invitation admitted a node, while a lease needs two.

**Fix.** A joiner counts the coordinators that answer it in time (`Invitations`), and is admitted only with a majority. A coordinator that hears no majority itself admits on its own word, so that a farm can start again.
For faults that let invitations through and no lease, there is a probation: after two incarnations in a row that saw no view settle, the answers must have come without a break for 2, 4, 8 and then 16 s.

**Tests.** `ctrl-c-returns-beside-a-machine-that-reaches-one-coordinator`; `LastingFaults.AMachineThatReachesOnlyOneOtherHoldsNobodyUp`, which demands settled views beside a fault that never heals; `ANodeThatNeverGetsALeaseIsKeptOutForMostOfTheTime`.

**Cost.** A node on probation rejoins up to 16 s after it is well. One that passes its probation and still gets no lease holds views up for 4 s in every 20. `Join` and `Invitation` changed.
