# core-2207: a job whose stop had succeeded was run again

The user's node had the script, and had just been cut off.

**Found by** an independent test of the core.

**Cause.** `vp kill -s STOP --job` gave up on the job's record after a second, and reported only that the signal had been delivered.

**Fix.** A STOP or CONT of a job gives 75 if its record cannot be read in 11 s. See also [core-2208](core-2208.md).

**Test.** `confirmed-stop-of-a-job-outlasts-its-nodes-loss`.

**Cost.** That holds for a job with no `--retry` too, since only the record tells.
