# night-3401: signals that cross in nested retried needs hang

Found by an independent test of the mend of [core-3002](core-3002.md), which has caused it.

In a `need --retry` inside another, a signal to the parent that crosses one from the launcher hangs the job.

**Cause.** From reading: a kill of a `need` waits while that is passing on signals (`vproc/calls/kills.cc:12`). One now sends up (`shell/retrier.cc:293`) as the other sends down, so each waits for the other.

**Fix.** That mend is undone.

**Test.** `signals-cross-in-a-retried-need-inside-another`.
