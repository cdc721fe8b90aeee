# night-2700: a job was not run again by a machine that had never had its user's account

Found by an independent test of the mend of [night-1103](night-1103.md), which had caused it.

**Cause.** One machine noted that the user had an account, and another's accounts were then taken for its removal.

**Fix.** The record names the machine, and only that one judges.

Since [guards-9463](guards-9463.md), that machine is asked wherever the first coordinator is.

**Test.** `retried-job-is-run-again-by-a-coordinator-that-never-had-its-users-account`.
