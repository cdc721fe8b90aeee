# clients-2301: a whole history failed `vp usage` once its job was no longer listed

All coordinators restarted after a job's last frame and before its end. The mend of operator-1012 brought this out.

**Found by** an independent test of the mends to 0.3.0.

**Cause.** A new coordinator heard of a job only through attempts that were running or unwritten, so nobody wrote its `.end`.

**Fix.** A coordinator that gets a seat opens a dossier for each job whose record is open. For that, a record's `started` is now the very time that names the job's files.

**Test.** `whole-history-of-a-job-that-outlived-the-coordinators-stays-whole`.

**Cost.** None. The same pass finds the forerunner, which used to take a listing of the ledger.

**Not chosen.** The attempts' nodes could have named such jobs to new coordinators, but they may have been drained by then. The first draft listed the ledger by messages, which could miss a job that ended meanwhile. It now reads the coordinator's own table as that is loaded.

**What is left.** If all coordinators die after the record is closed and before `.end` is written, usually 0.2 s, it is never written. The commands then fail for that job once it is unlisted.
