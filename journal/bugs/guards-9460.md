# guards-9460: an operator who may start no job could resume nobody's

With `allow_groups` and `operator_groups` apart, a wrangler's `vp resume` was refused.

**Found by** an independent test of the guards between users.

**Cause.** The caller's own ban and room in the records were checked, though the job runs as its user.

**Fix.** For an operator they count only against the operator's own jobs.

**Test.** `operator-who-may-start-no-job-resumes-an-artists`.
