# files-1011: inotify misses its own machine's append to a far log

Found by an independent test of the shared files of 0.3.0.

**Cause.** The keeper's kernel makes the append, so the watcher's machine has no event. The agent's check for missed changes takes the local open and close for the explanation.

**What failed.** A fix had the agent set the file's time after a real program's write, which raises `IN_MODIFY`. It overwrote times that programs had set ([files-1305](files-1305.md)),
and failed jobs that did not own the log ([files-1307](files-1307.md)). So it was undone, and is kept as `paths/echo-far-appends-to-watchers.patch`.

**Fix.** When the agent's check sees that a file has grown, with events of its own machine but no `IN_MODIFY`, it raises that event itself, and touches no file of the user's.
It gives the program's queue a watch on a private decoy, writes there, and changes the watch's number in the program's read (`native/process/raised_events.h`). That covers appends by `vsh` too.

**Cost.** The event is up to a second late. Reads of an inotify descriptor are trapped once it watches a file server for `IN_MODIFY`. A copy of it under another number would show the decoy's watch.

**Tests.** `watcher-hears-of-its-own-machines-append-to-a-far-log`, `watcher-hears-of-its-own-machines-vsh-appending-to-a-far-log` and `watcher-hears-of-an-append-to-a-far-log-under-its-own-watches`.
