# operator-2201: an upgrade from 0.3.0 can leave a --retry job finished, without its frames

Found by an independent test of the operator's tools. **Open.**

**Cause.** It is [operator-1002](operator-1002.md) in the daemons of 0.3.0, which are the ones that stop. What they store is the same as for a drain's deadline that the script has handled, so a later build cannot tell which jobs to run again.
`vp resume` renders the rest, and stopping all the daemons at once avoids it.

**Test.** `retried-job-that-the-last-release-cut-short-is-run-again-after-the-upgrade`.
