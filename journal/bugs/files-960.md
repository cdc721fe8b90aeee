# files-960: a large file that a job had removed kept its room until the job ended

A script removed a file from its `TMPDIR` while a frame on another machine had it open. The hidden name stayed after the frame had closed it. No answer was wrong.

**Found by** `file-removed-from-tmpdir-lasts-while-it-is-open`, which failed in about one loaded run of ten.

**Cause.** The remover's agent asks the job every 2 s who has the file. But an agent with no program or file is ended after 1.25 s, as is that of a script which only waits, and its list went with it.
The case's frame took just over a second. A later agent took the list over only at a trapped call on a path, and one that only runs `ls` on the model has none.

**Fix.** An agent tells its daemon while it has such files (`agent::Chores`), and is then ended only to make room for another. Any agent that has used the `TMPDIR` takes over what lost agents left, whatever is trapped.
The pause between questions grows with the wait, to 15 s.

**Test.** `removed-files-room-comes-back-though-its-remover-is-idle`.

If the remover's node dies, and no agent of the job starts afterwards, the room still comes back only at the job's end.
