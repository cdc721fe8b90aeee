# core-300: `vp attach` and `--retry`

On a detached `--retry` job, `vp attach` gave 137 with no word of the next attempt, while `vp wait` gave 0. An artist would submit the shot again while it ran.

**Found by** an independent test of room and retries.

`vp attach` now waits until the rerun is decided, says which job it is, and attaches to that. The case is `attach-follows-a-detached-job-that-is-run-again`.

**Still open.** A foreground job is run again by its first client, which alone has its command and environment, and `vp attach` turns that client away. The case is `attached-job-is-still-run-again`.
The request would have to be kept on the job's record, as a detached job's is, and be handed to the new client. That has not been tried.

A user sees: a foreground job that was started with `--retry` is not run again once `vp attach` has taken it over.
