# files-452: a job that had ended on a stalled mount kept later jobs from a database

They hung at the database, on healthy machines, for as long as the mount stalled.

**Found by** an independent attempt to break the fix of [files-420](files-420.md), which caused it.

**Cause.** The test of the claim waited for the mount, and the sweep passed over a claim that was being tested, even if its job had left the machine.

**Fix.** Such a claim is given up at once, and those who wait for its test are told that it is not held. Each test has a token, so that its late answer touches no newer claim.

**Test.** `database-is-free-once-a-job-on-a-stalled-mount-is-killed`.
