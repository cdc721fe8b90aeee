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

**A third attempt** was to fail the job. The agent watched the same paths, looked at them once a second, and matched each change with an event. No look can tell which bytes an event explains, so a change
within 3 s of an event for the same name was missed in silence, as was a far append whose watcher also heard of closes. Each refinement was another guess.

**A fourth** refused every watch on a file server. That left nothing silent, but broke watchers that were sound and documented, such as one under `--place here`.

**Now loud, by one rule.** A watch is served for as long as it is true of all that its job does, and nothing looks for missed changes. That is until the job *spreads*: until its first node sends a process or an open file to another node.
A log that goes to its keeper is such a file, be it a real program's or `vsh`'s. From then on a watch on a file server gives `ENOSPC` and a notice, so a program that polls instead gives 0.
If a program has such a watch at that moment, the job fails. `watcher-that-would-miss-a-change-fails-aloud` holds it to all that, and shows that `tail -f` and a watch on the machine's own disk work.

**Cost.** A frame on another machine cannot watch even its own plain writes. A job fails if it spreads under a watch, though nothing that it watched might have changed. Another job's change on another machine is missed, as on NFS, where it used to fail the watcher's job.
To tie the job to its machine instead would run a whole shot on one. The tests of [programs-3606](programs-3606.md) now run under `--place here`.

**What would mend it.** Every agent of the job, and each log's keeper, would carry its events to the watcher, whose descriptor would have to be a proxy.
