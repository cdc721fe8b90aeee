# jobs-7105: a file in its user's /tmp made every job end the slow way

On a farm with `scratch`, such a job's end asked each of its nodes whether anything was left, and took a second commit. No answer was wrong. 9c80b441 does the same.

**Found by** a trace of the main job on machines as namespaces. The benchmark's own farms have no `scratch`, so no figure showed it.

**Cause.** A job is warned if the farm's /tmp has a name that its user's has too. While that look was under way the job *expected a notice*, which marks its first process for good as having left something behind.

**Fix.** The job's start waits for the look, for a second at most, beside the making of its TMPDIR. Only a job that is in fact warned is marked.

**What is left.** On 40 hosts such a round has taken [21 ms](../scattered-farm.md#with-a-plan-for-each-launch). Those hosts share no folder, so the gain was not timed there.

**Test.** `users-own-file-in-tmp-adds-no-round-to-a-jobs-end`.
