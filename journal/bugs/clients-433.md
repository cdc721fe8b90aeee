# clients-433: a job under `nohup` kept `/dev/tty` after a logout, and gave 1

After `nohup vp run shot >log 2>&1 &` and a logout, a step could still open `/dev/tty`. What it wrote there counted as lost output. On Linux the open fails.

**Found by** an independent attack on the fix of [clients-406](clients-406.md), which had caused it.

**Cause.** Whether a job has a terminal is settled at its start.

**Fix.** That fix is undone for a client that ignores SIGHUP or starts in the background, which reopens part of it as [clients-434](clients-434.md). For any other, `EIO` from a write to `/dev/tty` is no lost output.

**Test.** `job-under-nohup-finds-no-terminal-after-logout`.
