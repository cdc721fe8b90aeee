# core-1300: beside a starved node, a crashed job was reported after 23 s

**Found by** an independent test of the fix for [core-1006](core-1006.md), which caused it. It was in no release.

**Cause.** Some answers after a verdict need a word from every member. A node with a thousandth of a core was now kept alive, and took that long to give its own. We did not trace which answer it was here.

**Fix.** Membership's thread lends a starved loop real-time priority for 250 ms (`LoopAid`). The next loan comes no sooner than three times what the last one used, and loans shrink where nodes share a core. With over eight to a core there are none.
Without that budget, loops that run busy scripts would starve etcd and one another.

Declaring the node dead sooner was rejected, since that is core-1006 again. Loans of 100 ms and a tenth of a core were too little: one run of four took 11 s. Twelve runs now took 4 to 7 s.

**Tests.** `crashed-job-is-reported-in-time-beside-a-starved-node` fails without the fix. `LoopAidTest` checks the budget.

**Cost.** A starved daemon may take a quarter of a core from other work, whatever its niceness. One that has no right to real-time priority gets no loan, and others wait for it.
