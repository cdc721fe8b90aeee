# core-300: `vp attach` and `--retry`

On a detached `--retry` job, `vp attach` gave 137 with no word of the next attempt, while `vp wait` gave 0. An artist would submit the shot again while it ran.

**Found by** an independent test of room and retries.

`vp attach` now waits until the rerun is decided, says which job it is, and attaches to that. The case is `attach-follows-a-detached-job-that-is-run-again`.

A foreground job was run again by its first client, which alone had its command and environment, and `vp attach` turns that client away. So it was not run again at all.

**Mended.** [The request is on the job's record](../next-attempts.md#a-job-in-the-foreground), and whichever client has the job asks for the next attempt. The case is `attached-job-is-still-run-again`.
