# files-81: chmod, truncate, utime, chdir and readlink missed an older file in silence

A real program on another machine got `ENOENT` from these for a name that its user has at home, even just after `stat` had told of it. The job ended with status 0.

**Found by** [an independent attack on the fixes for planted files, stand-ins and locks](../readings/files.md).

**Cause.** Only opens and the calls that test a name were trapped.

**Fix.** So now are those that alter or consult a name: also `chown`, `statfs`, the calls for extended attributes, and `inotify_add_watch`. At a miss the program goes home.
If it cannot, `readlink` and `chdir` are answered as `stat` is, and the others fail the job.

**Shown by** `frame-changes-an-older-file-without-opening-it`, and the case of [files-80](files-80.md).

**Cost.** On a cluster of several machines each of these calls stops for the agent. That was not timed.

**Limits.** `fchmodat2` and the newer calls for attributes are not trapped.
