# clients-1301: `vp usage` failed for a job that began meanwhile

On a healthy farm it said that the job's end was never written, which gives 1 since [operator-1012](operator-1012.md).

**Found by** an independent test of the mends to the history and to removed files.

**Cause.** The files are read after the listing and the scribe's answer, so they can be of a job that neither has.

**Fix.** If an unlisted job has a gap, the jobs are listed again, and those that have appeared are left out. To compare times would have trusted two machines' clocks.

**Test.** `usage-succeeds-while-other-jobs-begin`.
