# core-4009: a drained node's loss makes counts inexact

Found by an independent test of the core.

If a job is granted room on a node just as its drain begins, and the node is switched off after `vp drain` gave 0, the job's counts are not `exact`, and `vp frames` warns of lost needs.

**Cause.** A grant of room gave its node an open share of the job's counts. A draining node then refused the need, so it had nothing to close.

**Fix.** A node gets its share when a need's move to it is committed, and not when it offers room.

**Test.** `drained-nodes-loss-leaves-counts-exact`.
