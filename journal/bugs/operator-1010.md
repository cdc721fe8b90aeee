# operator-1010: a renumbered machine could not be drained by name

Found by an independent test of the operation of 0.3.0.

`vp drain MACHINE` gave 75 for ever.

**Cause.** Its old number was taken for a node that might come back.

**Fix.** A node whose address a member has taken cannot come back, and is passed over.

**Tests.** `machine-that-came-back-under-another-number-can-be-drained-by-name`.

**Cost.** None.
