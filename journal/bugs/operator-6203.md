# operator-6203: a retried job loses a group that only its login had

Found by an independent test of the guards between users. **Open.**

A `--retry` job's next attempt loses a group that its submitter had from PAM or a service's unit, and fails on that group's files.

**Cause.** `keep_only` (`daemon/present_rights.cc:14`) drops every group that the accounts lack, a recorded cost of [guards-1002](guards-1002.md). Since [guards-3708](guards-3708.md) the record says which ones they lacked as the job began, but that only shortens a wait. To keep those would also keep a group that an old login still had after its removal.

**Release.** 0.3.0 passes.

**Test.** `retried-job-keeps-a-group-that-only-its-login-had`.
