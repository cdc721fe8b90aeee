# core-9506: a job never ends if its script leaves a frame paused

Found by an independent test of the core.

A program in a job is promised what Linux would give it, and the client is said to stand as the parent of the job's first group.

A script pauses a frame with SIGSTOP, and then fails under `set -e`. At a Linux prompt that orphans its group, so the frame gets SIGHUP and SIGCONT, and is gone.
Here the frame stays stopped, and `vp run` waits for it for ever. Ctrl-C ends it, but nobody presses that for a detached job.

**Cause.** The first group counts as orphaned from its start, since `GroupRoles::update` makes no anchor of a process whose parent is init. So `Stops::decide` never sets `owed_hang_up` there, and the first process's end changes nothing.

**Elsewhere.** The promise check met it when such a script was lost with its node, and [now kills that job](../promise-runs.md). A detached job with `--retry` does get its next attempt.

**Suggested fix.** When a job's first process ends or is lost, hang up its group if a member is stopped, other than by Ctrl-Z or a stop of the whole job.

**Open.** The case is `job-ends-though-its-script-left-a-frame-paused`.
