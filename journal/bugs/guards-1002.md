# guards-1002: a later attempt had groups that its user had lost

Found by an independent test of the guards between users. A user who had left a show's group resumed an old job, and read the show's files in the show's account.

**Cause.** The stored plan's groups were trusted.

**Fix.** A user who resumes a job puts their present groups on its record. For any other attempt, the coordinator looks the user up on a thread, and drops the groups that they lack. The account and `allow_users` are checked again. The record has a new field.

**Cost.** Such an attempt also loses a group that only PAM or `newgrp` gave.

**Not mended.** A user whom the coordinator's machine does not know keeps the stored groups in an attempt that they did not ask for.

**Tests.** `resume-gives-back-no-group-that-its-user-has-lost`, `next-attempt-has-no-group-that-its-user-has-left`.
