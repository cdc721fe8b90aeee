# files-1011: inotify misses its own machine's append to a far log

Found by an independent test of the shared files of 0.3.0.

**Cause.** The keeper's kernel makes the append, so the watcher's machine has no event. The agent's check for missed changes takes the local open and close for the explanation.

**Open again.** A fix had the agent set the file's time after a real program's write, which raises `IN_MODIFY`. It overwrote times that programs had set ([files-1305](files-1305.md)),
and failed jobs that did not own the log ([files-1307](files-1307.md)). So it was undone, and is kept as `paths/echo-far-appends-to-watchers.patch`.

It never covered an append by `vsh`, which goes from the daemon to the keeper and never passes the agent. To raise the event when the agent's check sees the change was considered,
but the new time is itself a change, and hides the next.

**A second attempt** [raised the event on a private decoy](../paths/raise-far-appends-by-a-decoy.patch), and changed the watch's number in the program's read. It mended all the cases, with `watcher-hears-of-an-append-to-a-far-log-under-its-own-watches`.
It was undone, since copies of the descriptor showed the decoy ([programs-3606](programs-3606.md)), and plain writes could be reported twice ([programs-3608](programs-3608.md)).

**Tests.** `watcher-hears-of-its-own-machines-append-to-a-far-log` and `watcher-hears-of-its-own-machines-vsh-appending-to-a-far-log` show it.
