# operator-5209: a lost attempt's output stays after `fallocate /dev/stdout`

Found by an independent test of the mend of [clients-4113](clients-4113.md). **Open.**

With `vp run --retry 1 shot >picture`, a lost attempt's output stays ahead of the next one's if the shot ran `fallocate` on `/dev/stdout`. The job gives 0.

**Cause.** By reading, the client refuses to open its file anew for reading and writing, so the job opens it by its path. `RedirectedFile::rewind` (`files/redirected_file.cc:166`) then takes the new size for another writer's, and says nothing.

**Made loud.** If the lost attempt wrote to the file, and another opening has changed its size, the job is not run again, and says why. A file that is appended to, or whose opening others share, is a log, and stays as it is.

**Tried, and undone.** [The patch](../paths/reserved-room.patch) took a tail of zeros for reserved room, and cut it. It passed the case, but cut another writer's black rows too ([clients-6802](clients-6802.md)).

**Test.** `retried-job-finishes-its-picture-after-fallocate-on-dev-stdout` is expected to fail. `retried-job-leaves-no-half-picture-after-fallocate-on-dev-stdout` holds it to being loud.

`retry-cuts-nothing-that-another-wrote-beyond-reserved-room` also asked for status 0, which is this bug. It still asks that the other writer's line is kept, and now takes the loud failure too. Its old form, which 9c80b441 passed, is the expected failure `retried-job-runs-again-though-another-wrote-beyond-reserved-room`.
