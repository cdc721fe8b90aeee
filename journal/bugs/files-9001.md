# files-9001: a job that watches a hot folder hears nothing of another job's file, and gives 0

**Found by** an independent test of what the manual admits. It is the silent form of [files-1011](files-1011.md).

A job on one node watches a folder on a file server with inotify. Another job writes a picture there from another machine. The watcher gets no event and no notice. Plain NFS does the same, but one Unix machine does not.

**Cause,** by reading. A watch is refused only when its own job has spread. Nothing carries events between machines.

**Open.** No fix has been tried since the agent's own looks at the folder were removed. The case is `hot-folder-job-hears-of-another-jobs-picture-or-fails`.
