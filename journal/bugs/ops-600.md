# ops-600: an upgrade dropped every job's record

After the whole farm had been upgraded from 0.2.0 with etcd's data kept, `vp wait` and `vp jobs` said "no such job" of every earlier job.

**Found by** an independent test of the operator's tools. It is a regression: the fix of [core-200](core-200.md) added a field to the record.

**Cause.** A record carries no version, and one that could not be decoded was skipped.

**Fix.** `decode_stored_record` reads the previous layout too. Some records of jobs that gave 0 can be read in both layouts, and the wrong reading takes the job's end for the length of a grace, by which it is known.

**Tests.** `jobs-status-outlasts-an-upgrade`, and `StoredRecord`, which holds the bytes that real farms stored, so that the next change of layout fails it.
