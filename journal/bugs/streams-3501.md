# streams-3501: the notice of a node's failure is lost once the job has closed a shared pipe

**Found by** an independent test of the fixes to streams and real programs.

**How it showed.** Under `vp run shot 2>&1 | tee log`, a job that has sent both streams elsewhere can lose a frame to node failure with no notice and status 0.

**Cause.** The client closes its stderr, and `tell_caller` (src/cli/output_closer.cc:18) reopens its parent's. That fails for a socket. In a file that was opened with `>`, the parent's next lines overwrite the notice.

**Tests.** `loss-is-told-though-the-job-has-its-own-log-and-the-callers-errors-are-a-file` and `loss-is-told-though-the-job-has-its-own-log-and-the-callers-errors-are-a-socket`.
