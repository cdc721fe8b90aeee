# core-4013: a subreaper is told of a stop that was collected

Found by an independent test of the core.

A subreaper that adopts a stopped child is told of the stop, though the child's parent had collected it.

**Cause.** By reading: an adopted child describes its present state to its new parent (`vproc/reports/parents.cc:69`). Only the old parent knew that the stop had been collected.

**Fix.** A parent that has subreapers tells its child that the stop was collected, and does not end until the child has heard.

**Test.** `subreaper-is-not-told-of-a-stop-that-was-collected`.
