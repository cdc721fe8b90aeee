# guards-9462: a queued job began though its user might run no more jobs

A job that waited for another began after its user had left `allow_users`.

**Found by** an independent test of the guards between users.

**Cause.** The right was checked only at the submission.

**Fix.** The gate checks it, and the account, when the wait is over.

**Cost.** One look at the accounts before such a job begins.

**Test.** `queued-job-does-not-begin-once-its-user-may-run-none`.
