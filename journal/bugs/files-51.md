# files-51: a second run failed if frames used cp, mv or rm -f in /tmp, and so did frames that filled one cache

The fix of files-3 made these ordinary shots end with status 1, and their new files stayed on the farm.

**Found by** [an independent attack on the fixes for ties and leftovers](../readings/files.md).

**Cause.** `cp`, `mv` and `rm` look at a name before they do away with its file, so they were taken for programs that might have kept it. And two copies with the
same bytes counted as a clash, since they may be two counts that should have been added.

**Fix.** The agent knows these three programs, with the options `-afprRTv` only. Their look at the target is not counted, and what they put there replaces the
older file. If `rm -f` misses a regular file and cannot go home, that file is removed there, unless it is in use.

**Shown by** `shot-that-replaces-its-files-in-tmp-can-be-run-again`. The frames that fill one cache are [files-56](files-56.md).

**Cost.** Each miss in a local place reads the program's name. Other programs are told of the older file (files-50).

**A fault of the first fix.** An `rm -f` in a mount namespace of its own, or under Landlock, cannot go home, and so had the artist's file removed there with the job's rights.
Only a process that has its agent's rights, root and mounts now counts. `confined-rm-removes-no-file-outside-its-mounts` shows it.
