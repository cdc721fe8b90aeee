# clients-1218: metrics showed a full farm as idle

While a coordinator paused, `vproc_node_cores_held` was 0 for healthy nodes.

**Found by** an independent test of the clients.

**Cause.** What was not known was taken for zero, for nodes and for jobs alike.

**Fix.** `vp metrics` leaves those figures out, `vp top` says that they are not known, and the page shows `?`.

**Test.** `metrics-do-not-show-a-full-farm-as-idle`.
