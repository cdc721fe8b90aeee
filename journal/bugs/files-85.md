# files-85: a program waited in silence for inotify to report another machine's write

A job's watcher of a shared folder never heard of a picture that the job's frame wrote on another machine. Shared paths are promised to be as on NFS, where that is so too. But vproc can see the cause, and named it only
for three programs that it knew by name.

**Found by** [a second reading of the fixes for files](../readings/files.md), which staged a limit that the documents admitted.

**Fix.** `vp run` now names it for any program that watches a path on NFS, CIFS, Ceph or FUSE, and says how to keep the job on one machine. The event itself is not carried.

**Shown by** `watcher-hears-of-a-picture-that-its-job-writes-on-another-machine`. `SO_PEERCRED` was doubted with it, and is right, since a client is moved to its server:
`server-knows-the-pid-of-a-client-from-another-machine` needed no fix. For `fuser` and `lsof` see [files-86](files-86.md).

**Cost.** Each new watch waits for a thread of the agent.

**Now refused aloud.** A notice with status 0 was no answer, and the kernel's queue takes no event of ours. So the agent watches the same path, and looks at it once a second. A change with no event is another machine's.
If a watcher with one thread sleeps through it, the job fails. The case is `watcher-is-not-left-waiting-for-a-picture-from-another-machine`.

**Then for every watcher.** That rule left a warning beside status 0 for a watcher with threads or a timeout, and for a file that was overwritten. Now the agent keeps a stamp for each name in the folder, and matches each change with an event for that name.
One that has none fails the job, if it is of a kind that the watch is for, whatever the watcher is doing. A program's exit waits for a last look. The case is `watcher-that-polls-or-has-threads-is-not-left-without-a-far-picture`.
A look costs a request for each name, so a large folder is looked at less often: 500 names a second at most.

**Not covered.** These get only the warning: a watch on `/tmp` itself, and one on a hidden path by a program with threads, since toolkits watch their settings so. A watcher that is killed gets no last look.
A change by another job counts like the job's own.

**Open.** inotify misses another machine's changes. That fails the job, but a watch on `/tmp`, or a threaded program's on a hidden folder, gets only a warning and status 0.
The cases `watcher-of-a-hidden-folder-hears-of-a-far-picture`, `watcher-of-tmp-hears-of-a-far-picture` and `watcher-of-a-shared-folder-hears-of-a-far-picture` ask for the right result, and are expected to fail.

A decoy can give the queue events of ours: see [files-1011](files-1011.md). But a look cannot tell whether a far writer has closed its file, so an `IN_CLOSE_WRITE` from it would hand over half a picture, where the job now fails.
A mend needs the writer's own events: every agent of the job would have to watch the folder before it lets a program run. That has not been tried.

**An independent reading of the argument.** It does not hold. The contract says that a job which waits by inotify for another machine's writes fails aloud, with no exception for `/tmp` or hidden folders. Left to try are to fail those watches too when the missed change is the job's own, and to carry the writer's own events to the watcher.

**Now loud.** A watch on `/tmp` itself, or on a hidden path by a program with threads, is refused with `ENOSPC` and a notice: `watcher-that-would-miss-a-change-fails-aloud`. No event is carried yet.

**Now a watch is served only while its job is all on one node,** and the agent's looks are deleted: see [files-1011](files-1011.md). That case has replaced the three above which asked only for a notice or a failure.
