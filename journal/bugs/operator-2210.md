# operator-2210: vp drain never named busy frames that could not move

Found by an independent test of the operator's tools.

With working frames of a few jobs, it was silent until its timeout, and gave 75.

**Cause.** It waited until no report of progress was due. A running program always has more to report.

**Fix.** It waits only for the reports of jobs that have no program left on the node.

**Test.** `drain-names-busy-frames-that-cannot-move`.

**Cost.** None.
