# ops-561: a drain gave a final "no" because an earlier one had been called off

`vp drain` gave 1 at once, and said that the node kept streams, although everything could move.

**Found by** an independent test of the operator's tools.

**Cause.** Streams count as stuck when the list of their names has not changed for 5 s. That list was kept from the earlier drain, and one pipe has the same name as another.

**Fix.** The 5 s start again with each drain, and after any time in which the drain did not look at its streams. The case is `drain-succeeds-though-an-earlier-one-was-called-off`.
