# files-2301: a finished picture whose name came through a pipe failed the job

Found by an independent test of the mends. It is a form of [files-1303](files-1303.md).

**Cause.** Only a flush for a trapped call took a process off the list of a file's mappers, and a pipe's bytes are flushed for without one.

**Fix.** Every flush does so.

**Test.** `pass-may-map-a-picture-whose-name-came-through-a-pipe`.
