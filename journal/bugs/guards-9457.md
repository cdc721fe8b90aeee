# guards-9457: a job that a stolen ticket had resumed escaped the revocation

It started other jobs afterwards. And a job that its user resumed from a login kept a revoked stamp.

**Found by** an independent test of the guards between users.

**Cause.** A resume kept the stamp of the first submission.

**Fix.** The resumer's stamp is on the record, and replaces it.

**Cost.** A new field in the record.

**Test.** `job-that-a-revoked-ticket-resumed-starts-no-other-job`.
