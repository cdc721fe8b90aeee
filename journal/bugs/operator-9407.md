# operator-9407: a listed job had lost its receipts

After one coordinator's restart a job stayed listed beyond `keep_jobs`, and `vp resume` rendered all of it again.

**Found by** an independent test of the operator's tools.

**Cause.** Each coordinator removed the folder when its own count ran out, but only the first deletes the record.

**Fix.** The folder is removed when the record's deletion is known to be stored.

**Cost.** If all coordinators die in that instant, the folder stays.

**Test.** `listed-job-still-has-its-receipts`.
