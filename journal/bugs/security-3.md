# security-3: another user's files were brought as the job's own, and failed the job

A frame made and removed a folder. What another user then put under that name arrived as the victim's.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** A thing was only a name, and the survey never looked at its owner.

**Fix.** What has become another user's counts as gone. Root's jobs bring it with its owner.

**Shown by** `another-users-file-is-never-brought-as-a-leftover`.

**Cost.** None.
