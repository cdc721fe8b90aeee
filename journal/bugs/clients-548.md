# clients-548: `vp run --retry shot >>all` leaves the lost attempt's lines in the file

They are there twice, with status 0, although a file that has had nothing else is to be cut back.

**Found by** an independent test of the clients.

**Cause.** The client leaves alone any file that it appends to.

**A failed attempt.** It noted such a file's size at the start, and cut back to that if the file had grown by just what it wrote. An independent attack showed two such clients cutting out a finished shot's line, so that was undone.
`retry-cuts-no-other-shots-line-from-a-shared-log` guards that.

**Still open.** No check can make the cut safe, since another process may append between the look at the size and the cut. To fail the job instead would hit every retried shot that only appends to a log.
The case is `retried-job-appends-its-output-once`.

A user sees: with `vp run --retry 1 shot >>all`, the lines of a lost attempt stay in the file, so they can be there twice, with status 0.

**Now a stated limit,** which is no fix. A rerun on Linux appends again too, and the retry is announced. The case `retried-job-announces-that-it-appends-again` asserts what is promised, in place of `retried-job-appends-its-output-once`.

**Open.** With `vp run --retry 1 shot >>all`, the lost attempt's lines stay in the file, so they can be there twice, with status 0.
The case `retried-job-appends-its-output-once` asks for the right result, and is expected to fail.

**An independent reading of the argument.** It shows only that no cut is safe. The client could leave out the next attempt's bytes while they repeat what it has appended. That is still to be tried.

**Ended as a stated limit,** which is no fix: [it is the same on Linux](../same-on-linux.md). `retried-job-appends-again-as-a-rerun-does` asserts what is promised, in place of `retried-job-appends-its-output-once`.
