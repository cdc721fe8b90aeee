# operator-1009: a loop of STOP and CONT filled etcd

Found by an independent test of the operator's tools. No other user's job could start afterwards.

**Cause.** Each signal had the whole record written again, outside any allowance.

**Fix.** A stop is recorded only while its user is within the allowance, and is dropped if the job is continued first.

**Cost.** Such a user's job that is lost just after it was stopped may be run again.

**Tests.** `one-users-stops-and-continues-do-not-fill-etcd`.
