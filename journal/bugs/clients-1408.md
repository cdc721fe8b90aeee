# clients-1408: two leftover helpers that each held one of two licences, and asked for one, deadlocked

Version 0.3.0 hung too.

**Found by** an independent test of the mends to the clients.

**Cause.** Each took the other's licence for one that would come free.

**Fix.** Such a helper joins the queue only if one is free. Otherwise it takes its own, as an inner need does, and waits for that if it has been lent.

**Cost.** Such a helper asks the matcher before it queues.

**Not mended.** A need that its helper's node cannot run, or that has `--evict`, still joins the queue.

**Test.** `helpers-of-two-needs-do-not-wait-for-each-other`.
