# known-22: `need render | tee log` could deadlock

It did in more jobs than `user_agents` lets run programs.

**Found by** an independent test of version 0.3.0.

**Cause.** A frame got the room while its `tee` waited for a permit, which was held by jobs whose frames waited for that room.

**Fix.** A need with a pipe declines room on another node while its job waits for a permit on this one. Giving the permit at once would have let one user start an agent on one node for each core of the farm.

**Test.** `frames-piped-into-tee-finish-in-more-jobs-than-may-run-programs`.
