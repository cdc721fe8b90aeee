# clients-271: the client's own calls on a stalled file held up Ctrl-C

While the server of a job's log stalled, Ctrl-C did not reach the job from `vp attach` of a detached job, nor from a `vp run >log 2>&1` that had had to print a notice. `vp kill` elsewhere worked.

**Found by** an independent attack on the fix of [clients-261](clients-261.md).

**Cause.** The thread that relays signals also read a detached job's file (`OutputFile::copy`), and wrote the client's own messages to stderr (`warn`).

**Fix.** Both are done on a thread apart, as the job's own output is: by `FollowedFile` ([clients-405](clients-405.md)) and by `WarningQueue`.
The cases are `ctrl-c-reaches-an-attached-job-whose-log-stalls` and `ctrl-c-works-after-a-notice-to-a-log-that-stalls`.
