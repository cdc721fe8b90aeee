# security-20: a script's text was charged to nobody

A client could send 8 MB with a job and stop it before its first slice, where it would have been weighed.

**Found by** an independent review of version 0.2.0 (f0d7619), which staged what was already on record as a limit.

A node now keeps no more than the 32 KiB that `vp` sends, and the job reads a longer script for itself. A job's first shell is also weighed as soon as
it has a process, with its arguments and environment.

Test: `long-scripts-sent-by-a-client-kill-no-node`.
