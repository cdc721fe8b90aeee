# operator-1215: an orderly stop of the farm lost a finished job's counts and frames

Every daemon got SIGTERM just after `vp wait`, as in a scripted upgrade. Afterwards `vp jobs` counted no need, and `vp frames` listed 2 of 8.

**Found by** an independent test of the operator's tools.

**Cause.** With no open node left, a stopping daemon waited only for the ledger. A job's counts reach that 0.3 s after its end, and its history is closed later still.

**Fix.** Such a daemon also waits while it owes a last report, final counts, an ended attempt or a reckoning.

**Test.** `history-and-counts-outlast-an-orderly-stop-of-the-farm`.

**Cost.** Stopping the whole farm takes up to 4 s longer, if a job has just ended, a job is between needs, or the history cannot be written.
