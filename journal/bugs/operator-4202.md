# operator-4202: after a restore of etcd, the history is said not to be written

Found by an independent test of the operator's tools.

`vp frames` of a new job, and `vp usage`, said "the history is not being written: another coordinator has taken over", and named the old job's folder. The new job's files were in fact written.

**Cause.** A scribe's term is a view's number (src/history/scribe.cc:62), which a restore takes back. The job that is open again on its record has files of a later term, so `require_latest` (src/annals/writer.cc:88) refuses each write until the views have caught up.

0.3.0 did not open such a job again.

**Fix.** That job gets no more attempts, since a rerun is a new job. So a page with none is no longer refused beside a later term's file: the writer adds the job's end if that is missing, and touches nothing else.

**Rejected.** To take over the later term's file after some seconds, which guesses that no successor is writing it.

**Tests.** `history-is-written-again-after-etcd-is-restored` and `job-that-ran-on-after-a-backup-gets-its-end-in-the-history`.
