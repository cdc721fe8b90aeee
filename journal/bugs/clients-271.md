# clients-271: the client's own calls on a stalled file hold up Ctrl-C

A user sees: while the server of a job's log stalls, Ctrl-C does not reach the job from `vp attach` of a detached job, nor from a `vp run >log 2>&1` that has had to print a notice. `vp kill` elsewhere works.

**Found by** an independent attack on the fix of [clients-261](clients-261.md).

**Cause.** The thread that relays signals also reads a detached job's file (`OutputFile::copy`), and writes the client's own messages to stderr (`warn`).

**Still open.** No fix has been tried. Both could be done on a thread apart, as the job's own output is (`files/standard_devices.cc`).
The cases `ctrl-c-reaches-an-attached-job-whose-log-stalls` and `ctrl-c-works-after-a-notice-to-a-log-that-stalls` show it.
