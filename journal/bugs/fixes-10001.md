# fixes-10001: a retried job that has succeeded gives 1 if its client's ticket has lapsed

Found by an independent test of the fixes.

**Promise.** A client that is connected when its ticket expires or is revoked can see its own job to the end (SECURITY.md).

**How it shows.** `vp run --retry 1 shot >frames.list` runs from a workstation. The script's machine is lost after a `need -o` has finished, and the ticket is revoked during the second attempt. That succeeds, with no repeated line, but `vp run` gives 1: "the ticket has been revoked". By reading, so it does if the ticket expires or the secret is changed, and the record then fails too, for want of the client's word. Before `ReportResult` was added, it gave 0.

**Cause.** Since [jobs-9207](jobs-9207.md) the client sends `ReportResult`, which `keeps_to_own_job` (`daemon/own_job.h`) did not list.

**Fix.** It is among the requests that name the session's own job. That costs nothing.

**Test.** `retried-job-succeeds-though-its-ticket-has-lapsed`.
