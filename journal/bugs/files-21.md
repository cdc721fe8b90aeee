# files-21: SQLite's WAL mode lost rows, a lock in /tmp excluded nobody, and a detached script read another machine's file, all with status 0

Four writers kept 32 rows of 120. `flock /tmp/counter.lock` kept no frames apart. `cat /tmp/settings` in a detached bash script read whichever machine's file.

**Cause.** The first was only a notice, and the other two were not seen.

**Fix.** Each now fails the job, with the cause named. A write lock on a local file outside `/run` is listed with the job's registrar as a shared mapping is. The
other machine confirms that its user still lives, so users who come one after another are not taken for a clash. A program that reads a local file which it was
given has that compared with home's, by size and time.

**Shown by** `committed-rows-stay-in-a-wal-database`, `lock-in-tmp-keeps-frames-apart`, `detached-bash-script-finds-the-artists-file`.

**Cost.** Each lock on a local file asks the daemon. The test `test_a_database_that_is_mapped_on_two_machines_is_named` asserted status 0, and now asserts 1.

The programs are not moved to each other, since by then they hold the file open. So these jobs fail, where one machine would give the right answer; `vp run
--place here` gives it.
