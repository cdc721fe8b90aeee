# room-566: a former coordinator's old counts replaced the true ones

A coordinator was drained and undrained. When another then crashed, `vp jobs` forgot finished needs for good, and `vp failures` listed one that had given 0.

**Found by** an independent test of the core's promises.

**Cause.** A node that has lost its seat gets no more reports, and dropped what it held of a dead node only if it had no seat. But the view of a coordinator's death can give it the seat again, and it then wrote its old figures first.

**Fix.** A share that was held without a seat is marked, and is not written as a dead node's account unless a whole report has replaced it. The case is `counts-stand-when-a-former-coordinator-takes-a-dead-ones-seat`.
