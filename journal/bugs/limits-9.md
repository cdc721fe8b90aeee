# limits-9: a finished job's signals made every `setsid` on that node cost megabytes

A caller's later waves were filed under no target, since its mark stands for earlier waves too, and every founder of a group was given all of those.

**Found by** an independent review of version 0.2.0 (f0d7619), which staged what was already on record as a limit.

Each wave is now filed under its own target: when it is retired, or when a copy of it is turned away as over. Each entry expires by itself.

Test: `finished-jobs-signals-slow-no-other-job`.
