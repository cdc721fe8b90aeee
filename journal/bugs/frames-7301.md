# frames-7301: a killed job's late writes spoil the picture of a changed shot

A frame has half a picture in the cache of a stalled mount. Its job is killed, and `vp wait` returns. The shot is submitted again with one more option, and gives 0. When the mount wakes, the old half lands on the new picture.

**Found by** testing a limit that had been stated by reading.

**Cause.** A new job was [held back](../late-writes.md) only by a killed job of the same user and command. It is not as on one Linux machine, where both would write to one cache. And the second job follows the first through `vp wait`, so it is promised to come after all its changes.

**Loud for the directory of a detached job,** whose notice nobody may have read. Anybody's new job from there is refused until the writes have landed. A node that joins meanwhile is told by those that have them.
The tests are `killed-frame-does-not-spoil-the-picture-of-a-changed-shot`, `-another-user` and `-its-shot-submitted-again`.

**Mended where both are needs.** A node whose flush is slow tells every node the `-o` of its killed needs (`jobs/owed_outputs.h`), and a need that names one waits until they have landed: `killed-frame-does-not-spoil-the-picture-of-a-shot-from-elsewhere`.

**Open** for another command from another directory, or after a job in the foreground, if either does not name the file, or they name it by different links: `killed-program-does-not-spoil-the-file-of-a-job-from-elsewhere`.
A second reader agreed that no whole fix keeps the other promises.

| Way | Trouble |
|---|---|
| Refuse all of that user's jobs | Built. It failed `database-is-free-once-a-job-on-a-stalled-mount-is-killed`. Kept to detached jobs, it still closed the farm to a studio that submits under one account |
| Refuse everybody | A stalled server must stall only those who use it |
| Hold the killed job's end, so that `vp wait` orders nothing | SIGKILL must end a job whatever its server does |
| Refuse those who write the unsent files | `/proc` could name them at the kill. But each open on every other machine would have to heed that list, and kept frames are not trapped |
| Hold back only a need whose `-o` was the killed one's | Built. It narrows the bug. A program may write any file |
| Discard the writes, as after a verdict | That takes the whole mount's, so the node's other jobs lose theirs in a stall that might end in a second |
