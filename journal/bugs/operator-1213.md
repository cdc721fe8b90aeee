# operator-1213: counts that were set at once failed

Found by an independent test of the operator's tools.

Twelve `vp count` with different numbers, through one node, gave 75.

**Cause.** Each caller's poll replaced the others' wish.

**Fix.** A node's callers take turns at each setting: counts, shares and the balancer's. A turn ends when the value is in force, or 0.5 s after its caller has stopped asking.

**Tests.** `counts-that-are-set-at-once-through-one-node-all-succeed`.

**Cost.** A call just after an interrupted one may wait 0.5 s.
