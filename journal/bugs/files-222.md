# files-222: two jobs from one machine both hold one lock, and lose a database's rows

Their frames, on different machines, both got one `flock` in `/tmp`, and kept half the rows that they had committed to one database in WAL mode.

**Found by** an independent test of the differences from Linux that the documents admitted.

**Cause.** Claims ([files-21](files-21.md)) are compared only within a job, at that job's registrar.

**An attempt** gave the jobs that one user began on one machine a common registrar, which compared all their claims. Both cases passed. But one job could then hold up another: a stopped process that had only waited for a lock counted as its holder,
and the recall of an idle claim waited for a stalled mount on the other job's machine. We took it out again. `stopped-waiter-keeps-no-other-job-from-a-lock` and `lock-is-free-though-another-jobs-mount-has-stalled` guard against it.

**Still open.** Before claims are shared, a waiter must not count as a holder, and a claim must be given up without a call to the file system. The cases are `two-jobs-keep-their-rows-in-one-wal-database` and `two-jobs-take-turns-at-a-lock-in-tmp`.

A user sees: two jobs that were started on one machine can both hold one lock in `/tmp`, and lose rows of one SQLite database in WAL mode, with status 0.
