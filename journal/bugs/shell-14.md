# shell-14: a log that was a link to `/dev/stdout` could not be written

The agent follows no link into `/proc/self/fd`, and only literal names were mapped to the shell's descriptors.

**Found by** an independent review of version 0.2.0 (f0d7619).

When an open fails with ELOOP or ENOENT, the shell now asks where the links lead, and maps that. It costs one more question for such a failure.

Test: `log-that-is-a-link-to-stdout-is-written`.
