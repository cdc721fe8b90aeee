# known-22: `need render | tee log` can deadlock

`need render | tee log` can deadlock, in more jobs than `user_agents` lets run programs.

**Found by** an independent test of version 0.3.0.

**Cause,** from reading. `journal/queued-work.md`; `Room::ask`.

**Open.** No fix has been tried. It is shown by `frames-piped-into-tee-finish-in-more-jobs-than-may-run-programs`.
