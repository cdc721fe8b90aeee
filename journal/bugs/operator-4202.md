# operator-4202: after a restore of etcd, the history is said not to be written

Found by an independent test of the operator's tools.

`vp frames` of a new job, and `vp usage`, said "the history is not being written: another coordinator has taken over", and named the old job's folder. The new job's files were in fact written.

**Cause.** A scribe's term is a view's number (src/history/scribe.cc:62), which a restore takes back. The job that is open again on its record has files of a later term, so `require_latest` (src/annals/writer.cc:88) refuses each write until the views have caught up.

**Open.** Shown by `history-is-written-again-after-etcd-is-restored`. Release 0.3.0 passes.
