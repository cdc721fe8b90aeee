# clients-1410: a dead local cluster's folder makes `vp` ignore `VP_TICKET`

**Found by** an independent test of the mends to the clients.

**Cause.** The mend of [clients-1207](clients-1207.md). Entries of dead nodes count as another cluster's.

**Fix.** The folder counts only if one of its sockets is not refused. A paused daemon's is not.

**Test.** `ticket-works-after-a-trial-cluster-has-died`.
