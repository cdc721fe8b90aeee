# limits-16: a deadlocked pipeline of needs gave no reason

`need a | cat | need b` hung on a full farm, and `vp jobs` gave no reason, since only a direct pipe between a holder and a queued process was matched.

**Found by** an independent review of version 0.2.0 (f0d7619), which staged what was already on record as a limit.

It now also names a holder that sleeps with a pipe at one end while a need of its job is queued with a pipe at the other. vproc does not follow the stages in between, so the message says "if they are in one pipeline".

The case is `stuck-pipeline-of-needs-says-what-it-waits-for`. It has no cost.
