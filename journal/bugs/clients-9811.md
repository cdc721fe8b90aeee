# clients-9811: no alert fired for a worker that had lost its mount

Found by an independent test of the clients. **Mended.**

**How it showed.** `vproc_node_closed` was 0, and the example autoscaler counted its cores as free. A job that waited for another counted as running.

**Cause.** `is_closed` did not look at whether a node that is meant to work does.

**Fix.** It does, and the autoscaler leaves closed machines out. `vproc_jobs` has the state `queued`.

**Cost.** None.

**Test.** `metrics-show-a-machine-that-has-lost-its-mount`, `metrics-count-no-queued-job-as-running`. The autoscaler's line has no test of its own.
