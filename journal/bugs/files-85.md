# files-85: a program waited in silence for inotify to report another machine's write

A job's watcher of a shared folder never heard of a picture that the job's frame wrote on another machine. Shared paths are promised to be as on NFS, where that is so too. But vproc can see the cause, and named it only
for three programs that it knew by name.

**Found by** [a second reading of the fixes for files](../readings/files.md), which staged a limit that the documents admitted.

**Fix.** `vp run` now names it for any program that watches a path on NFS, CIFS, Ceph or FUSE, and says how to keep the job on one machine. The event itself is not carried.

**Shown by** `watcher-hears-of-a-picture-that-its-job-writes-on-another-machine`. `SO_PEERCRED` was doubted with it, and is right, since a client is moved to its server:
`server-knows-the-pid-of-a-client-from-another-machine` needed no fix. For `fuser` and `lsof` see [files-86](files-86.md).

**Cost.** Each new watch waits for a thread of the agent.

**Still open.** A notice with status 0 is no answer. To carry the event, the watcher's node would have to hear of every change that the job makes below that folder on any machine, and put it into the kernel's queue, which takes
only the kernel's own events. To fail the job instead would fail every program that watches a shared folder and needs no event from elsewhere. The case is `watcher-is-not-left-waiting-for-a-picture-from-another-machine`.

A user sees: a program that watches a shared folder with inotify does not hear of what its job writes there on another machine; `vp run` warns of it, and exits 0.
