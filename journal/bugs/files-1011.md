# files-1011: inotify missed its own machine's append to a far log

Found by an independent test of the shared files of 0.3.0.

**Cause.** The keeper's kernel makes the append, so the watcher's machine has no event. The agent's check for missed changes took the local open and close for the explanation.

**Fix.** After a real program's write to a far file that its job watches on that node, the agent sets the file's time of change, which raises `IN_MODIFY`. If it may not, the job fails.

**Test.** `watcher-hears-of-its-own-machines-append-to-a-far-log`.

**Still open** for an append by `vsh`, which goes from the daemon to the keeper and never passes the agent. To raise the event when the agent's check sees the change was considered,
but the new time is itself a change, and hides the next. `watcher-hears-of-its-own-machines-vsh-appending-to-a-far-log` shows it.
