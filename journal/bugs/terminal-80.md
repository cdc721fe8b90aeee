# terminal-80: a client that came back to a job that had been hung up gave 0, without its output

A client's connections were reset as its link went down, so its node took it to have exited and hung the job up. The job ignored SIGHUP, printed its last line and exited with 0.
The client came back, and gave 0 with no message and without that line.

**Found by** [an independent attack on the fixes to stopped clients, attaching and room](../readings/jobs.md).

Such a hang-up leaves no notice on the record, because a client that has really exited misses nothing, and its job may end well. A client that resumes a job which was hung up so
is now told that later output was lost, and does not give 0. The record is not changed, so `vp wait` still gives the job's own status.
If a stopped client's connection was reset and its machine later falls silent, the record now gives that as the reason, as it does for any silent machine.

The case is `client-that-comes-back-to-a-hung-up-job-says-that-output-was-lost`. Such a client gives 1 even if the job printed nothing more.
