# files-9002: a queued job renders without a plug-in that was installed while it waited

**Found by** an independent test of features used together.

A plug-in is rolled out while a shot waits under `--after`, and one machine misses it. Two frames of six lack it, with status 0 and no notice. A shot that is submitted after the roll-out has it in all.

**Cause,** by reading. `may_be_jobs_change` (`files/sight.cc`) takes a file that is newer than the job for the job's own cache, as in [known-9](known-9.md). The job's beginning is the time of its submission, though nothing of it had run.

**Open,** with no attempt yet. Comparisons should go by the time at which the job passed the gate. The case is `queued-job-passes-over-a-machine-that-lacks-a-plug-in-installed-while-it-waited`.
