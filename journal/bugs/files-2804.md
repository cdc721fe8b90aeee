# files-2804: a picture that the file server has unmapped still counts as mapped there

Found by an independent test of the mend of [files-2301](files-2301.md).

If its name goes through a pipe to a pass on another machine, the sound job gives 1.

**Cause.** Only a flush takes a process off a file's mappers, and none is due on the file server's own disk.

**Test.** `pass-may-map-a-picture-whose-name-the-file-server-sent-through-a-pipe`.

**Mended.** By a rule: the file server of a [declared folder](../shared-folders.md#the-file-server-as-a-worker) takes no work. The test is `node-takes-work-only-while-it-has-the-shared-folders`, which replaces the one named above. On an ignored mount it is as before, which the manual says.
