# files-500: an flock stopped keeping others out once its job had left the machine

On a mount with local locks, a script locked a file and was moved. A second later, another machine got the lock too.

**Found by** reading, with the fix of [files-222](files-222.md).

**Cause.** A locked file stays at its home. But a claim was given up, untested, when its job had no process left on that machine.

**Fix.** Such a claim for a shared path is given up only if the job's agent has no such lock, or cannot be asked. The agent asks no file server, so [files-452](files-452.md) stays mended.

**Test.** `lock-holds-while-its-holder-is-on-another-machine`.

**Cost.** The job's agent is asked once a second meanwhile, and is started again for that once if it has ended.
