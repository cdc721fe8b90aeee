# core-2207: a job whose stop had succeeded is run again

Found by an independent test of the core. **Open.**

The user's node had the script, and had just been cut off.

**Cause.** `vp kill -s STOP --job` gives up on the job's record after a second, and reports only that the signal was delivered.

**Tried.** See [core-2208](core-2208.md).

**Test.** `confirmed-stop-of-a-job-outlasts-its-nodes-loss`.
