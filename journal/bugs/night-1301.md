# night-1301: a resumed job lost the group that it was started under

Found by an independent test of the fixes to retries.

**Cause.** The resumer's first group always replaced the job's.

**Fix.** It does so only if the user has left the job's.

**Test.** `resumed-job-keeps-the-group-that-it-was-started-under`.
