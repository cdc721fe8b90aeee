# room-702: `vp jobs` blames a limit for a wait that the full farm causes

A job with a limit of 2 cores, whose one-core frames waited for a full farm, was said to wait for "room within its limit".

**Found by** an independent check of the promises.

**Cause.** Any job with a limit, a queue and no room got that phrase.

**Fix.** Nodes report the narrowest need that a job has queued, and the limit is named only if it is below that. The case is `job-that-waits-for-a-full-farm-does-not-blame-its-limit`.
