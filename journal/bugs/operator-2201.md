# operator-2201: an upgrade from 0.3.0 can leave a --retry job finished, without its frames

Found by an independent test of the operator's tools.

**Cause.** It is [operator-1002](operator-1002.md) in the daemons of 0.3.0, which are the ones that stop. What they store is the same as for a drain's deadline that the script has handled, so a later build cannot tell which jobs to run again.
`vp resume` renders the rest, and stopping all the daemons at once avoids it.

**Test.** `retried-job-that-the-last-release-cut-short-is-run-again-after-the-upgrade`.

**Why no fix is safe.** The same record is left by a job whose need a drain ended weeks ago, whose script made up for that, and whose status 0 its user was given. To run that again would take back a confirmed status, and write over pictures that may since have been changed.
The store has no time of the daemons' stop to tell them apart. The fault is in daemons that have stopped before this build is installed.

**An independent reading of the argument.** It holds. The daemons of 0.3.0 have stored a final status before this build runs, and a user may have been given it, so a rerun that nobody asked for could take back a confirmed answer. Only `vp resume`, or stopping those daemons all at once, is safe.

**Ended as a stated limit,** which is no fix: [it has no fix](../same-on-linux.md). `retried-job-that-the-last-release-cut-short-is-rendered-by-a-resume` asserts what is promised, in place of `retried-job-that-the-last-release-cut-short-is-run-again-after-the-upgrade`.
