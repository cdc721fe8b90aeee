# operator-5209: a lost attempt's output stays after `fallocate /dev/stdout`

Found by an independent test of the mend of [clients-4113](clients-4113.md).

With `vp run --retry 1 shot >picture`, a lost attempt's output stays ahead of the next one's if the shot ran `fallocate` on `/dev/stdout`. The job gives 0.

**Cause.** By reading, the client refuses to open its file anew for reading and writing, so the job opens it by its path. `RedirectedFile::rewind` (`files/redirected_file.cc:166`) then takes the new size for another writer's, and says nothing.

**Fix.** If the offset is where the job left it, and the file goes on with nothing but zeros, the client takes that for reserved room and puts the file back. It skips holes, so it reads the room only where the file system cannot tell them.

**Not built.** To charge the job with all growth once it has opened the file by its path. That would cut off another writer's lines.

**Cost.** If another writer has appended only zeros, they go too. Bytes that the job itself writes by the file's path still count as another writer's, and then all stays.

**Tests.** `retried-job-leaves-no-half-picture-after-fallocate-on-dev-stdout`. `retry-cuts-nothing-that-another-wrote-beyond-reserved-room` guards the other side.
