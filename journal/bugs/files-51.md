# files-51: a second run failed if frames used cp, mv or rm -f in /tmp, and so did frames that filled one cache

The fix of files-3 made these ordinary shots end with status 1, and their new files stayed on the farm.

**Cause.** `cp`, `mv` and `rm` look at a name before they do away with its file, so they were taken for programs that might have kept it. And two copies with the
same bytes counted as a clash, since they may be two counts that should have been added.

**Fix.** The agent knows these three programs, with the options `-afprRTv` only. Their look at the target is not counted, and what they put there replaces the
older file. If `rm -f` misses a regular file and cannot go home, that file is removed there, unless it is in use. A file that was renamed into place is merged with
one that has the same bytes, unless the job has taken a lock on that node.

**Shown by** `shot-that-replaces-its-files-in-tmp-can-be-run-again` and `frames-fill-one-cache-in-tmp`.

**Cost.** Each miss in a local place reads the program's name. Other programs are still taken to care (files-50).
