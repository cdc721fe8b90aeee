# jobs-9213: a queued job failed once its prerequisite's record was pushed out

400 large submissions took the record of a success of a minute ago.

**Found by** an independent test of reports.

**Cause.** Nothing kept a record for which a job waited.

**Fix.** The coordinators keep it, and count it against the waiting job's user.

**Cost.** A job whose prerequisite has failed now waits until that is resumed or it is killed, and no longer gives 1 after `keep_jobs`.

**Test.** `job-that-waits-for-two-does-not-lose-the-success-of-the-first`, and `test_a_record_and_its_receipts_last_for_keep_jobs`, which was changed for this.
