# files-54: a lock on a shared mount with local locks kept out nobody on another machine

On a mount with `nolock` or `local_lock`, two frames of one job on different machines both got one lock, and `s6-svstat` on one machine said that a supervisor on another was not running.
We first called this the operator's choice. But it was vproc that put the job on two machines.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

**Fix.** The agent reads the mount's options. If it may keep locks to itself, a lock is claimed from the job's registrar, as one on a local file is (files-21). FUSE does not say, so it always counts.
`F_GETLK` now asks the registrar too, also for a local file, and reports another machine's lock with PID 0.

**Shown by** `lock-on-a-file-server-holds-among-machines`, on FUSE. Nothing was run on real NFS.

**Cost.** Each lock on a shared path reads the table of mounts. On such a mount it also asks the daemon, and those who wait for another machine poll.

**Limits.** As for local files, this is for one job, and [files-223](files-223.md) extended it to record locks on later bytes. A `flock` through a descriptor that is kept open on another machine is taken there, with no claim ([files-87](files-87.md)).
