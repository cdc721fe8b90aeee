# core-4003: vp gives a final no on a machine whose node has stopped

Found by an independent test of the core.

After `vp cluster stop` on one machine of a running farm, `vp kill` and `vp wait` there give 1, as for a process that is gone or a job that failed, and not 75.

**Cause.** `absence_of_nodes` (`net/dialer.cc:53`) is retryable only for the packaged service's folder. A folder from `vp cluster plan` whose nodes have left in order is taken for no cluster.

**Fix.** A farm's folder with no node running gives 75, as the service's does. A local cluster that is down still gives 1. See [operator-4904](operator-4904.md).

**Test.** `process-is-not-taken-for-gone-where-a-node-has-stopped`. It fails on 0.3.0 too.
