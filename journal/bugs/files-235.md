# files-235: a drain does not count a job's home as a duty

`vp drain` gives 0 for a machine's only node. Once that is stopped, a job that began there cannot bring what it leaves in `/tmp` home, or ask for a file there. It says so, and gives status 1.

**Found by** an independent test of the operator's tools. [files-15](files-15.md) had it as a cost.

**Left open at first.** A machine's `/tmp` cannot be handed to another. The drain could wait for every job that began there, but few of them ever use it, and a rolling upgrade would then wait for all. No fix was built, since both ways break another promise.
A drain cannot know whether a job will want an older file there, so it would have to wait for each one. But a drain must return 0 while a job that began on its machine runs on elsewhere, as
`connected-client-sees-its-job-through-a-drain-after-a-revocation` demands, and a detached job must not depend on the node that started it. To give the job another home would hand it another machine's files in silence, which is [files-221](files-221.md).
The case is `job-that-leaves-a-note-in-tmp-outlives-the-drain-of-its-first-machine`.

A user saw: after a machine's only node has been drained and stopped, a job that began there ends with status 1 if it leaves a file in `/tmp`, or looks for one.

**Ended: mended.** [One `/tmp`](../one-tmp.md) leaves nothing to copy or to go home for. Its case passes.
