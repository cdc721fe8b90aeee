# files-85: a program waited in silence for inotify to report another machine's write

A job's watcher of a shared folder never heard of a picture that the job's frame wrote on another machine. Shared paths are promised to be as on NFS, where that is so too. But vproc can see the cause, and named it only
for three programs that it knew by name.

**Fix.** `vp run` now names it for any program that watches a path on NFS, CIFS, Ceph or FUSE, and says how to keep the job on one machine. The event itself is not carried.

**Shown by** `watcher-hears-of-a-picture-that-its-job-writes-on-another-machine`. `SO_PEERCRED` was doubted with it, and is right, since a client is moved to its server:
`server-knows-the-pid-of-a-client-from-another-machine` needed no fix. For `fuser` and `lsof` see [files-86](files-86.md).

**Cost.** Each new watch waits for a thread of the agent.
