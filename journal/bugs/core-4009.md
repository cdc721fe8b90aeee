# core-4009: a drained node's loss makes counts inexact

Found by an independent test of the core.

If a job is granted room on a node just as its drain begins, and the node is switched off after `vp drain` gave 0, the job's counts are not `exact`, and `vp frames` warns of lost needs.

**Cause.** By reading: the grant gives the host an open share (`Collector::expect_report`, `jobs/progress_collector.cc`). The draining host refuses the need, so it has no entry to close, and `Collector::bury` puts the job in doubt.

**Fix.** None yet.

**Test.** `drained-nodes-loss-leaves-counts-exact`.
