# core-1002: in an outage, `vp ps --partial` took 43 s

**Found by** an independent test of the core.

**Cause.** A user has four listings under way on a node. Whole ones wait 20 s for a silent node, and a partial one queued behind them. Its own 2 s began only then.

**Fix.** Partial listings have a queue of their own. While any node is a suspect, their time in it counts against their patience.

**Test.** `partial-listing-answers-while-others-wait`, which fails without the fix.

**Cost.** A user may have eight listings under way, not four.
