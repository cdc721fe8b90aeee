# clients-1409: with a script of 400 KB, a user's 60th unfinished `--retry` job is refused

**Found by** an independent test of the mends to the clients.

**Cause.** The mend of [clients-1202](clients-1202.md). The stored script counts against the user's allowance.

**Fix.** A script of over 8 KiB is not stored, but its digest is. The first shell leaves a synced copy beside the job's receipts, and a later attempt takes whichever of the copy and the file has that digest. That also lifts the limit of 1 MiB.

**Tests.** `many-retry-jobs-with-a-long-script-are-accepted`, and `retried-job-runs-the-long-script-that-was-submitted`.

**Cost.** A new stored field, and one synced write before such a job begins. If the copy was not made, as when the node failed in that moment, and the file has changed too, the next attempt gives 126 and says why.

**Rejected.** To drop the text once a user's allowance runs low would bring the wrong answer back for the busiest users.
