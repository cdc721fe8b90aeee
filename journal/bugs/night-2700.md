# night-2700: a job was not run again by a machine that had never had its user's account

Found by an independent test of the mend of [night-1103](night-1103.md), which had caused it.

**Cause.** One machine noted that the user had an account, and another's accounts were then taken for its removal.

**Fix.** The record names the machine, and only that one judges.

**Cost.** If the first coordinator's seat has moved to another machine since, a removed account's job is run again with its groups.

**Test.** `retried-job-is-run-again-by-a-coordinator-that-never-had-its-users-account`.
