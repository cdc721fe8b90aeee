# clients-1410: a dead local cluster's folder makes `vp` ignore `VP_TICKET`

**Found by** an independent test of the mends to the clients.

**Cause,** from reading. The mend of [clients-1207](clients-1207.md). Entries of dead nodes count as another cluster's.

**Open.** No fix has been tried. It is shown by `ticket-works-after-a-trial-cluster-has-died`.
