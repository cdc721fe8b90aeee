# operator-5209: a lost attempt's output stays after `fallocate /dev/stdout`

Found by an independent test of the mend of [clients-4113](clients-4113.md). **Open.**

With `vp run --retry 1 shot >picture`, a lost attempt's output stays ahead of the next one's if the shot ran `fallocate` on `/dev/stdout`. The job gives 0.

**Cause.** By reading, the client refuses to open its file anew for reading and writing, so the job opens it by its path. `RedirectedFile::rewind` (`files/redirected_file.cc:166`) then takes the new size for another writer's, and says nothing.

**A possible mend.** Refuse the retry, or warn, when the file cannot be put back.

**Tried, and undone.** [The patch](../paths/reserved-room.patch) took a tail of zeros for reserved room, and cut it. It passed the case, but cut another writer's black rows too ([clients-6802](clients-6802.md)).

**Test.** `retried-job-leaves-no-half-picture-after-fallocate-on-dev-stdout`.
