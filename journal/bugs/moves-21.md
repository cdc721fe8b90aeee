# moves-21: placed subshells of `vsh` that appended to one shared log lost lines

With `{ ./prepare; ./frame >>log; } &` for each frame, each subshell opened the log on the machine where it was placed. As on NFS, appends from two machines overwrote each other, and the status was 0. [files-10](files-10.md) had mended only a `>>` that comes first in a background command.

**Found by** whom, or how, was not recorded.

Each shared file that a job's shells append to now has a *keeper*, the node that opened it first (`src/streams/home/logs.h`). A shell on another node opens the file itself, and then hands the opening over to the keeper, as a drain would. So it works for a shell that is tied or under `need`. An opening that a drain has moved, or a deputy has inherited, asks for the keeper again before anything is written.

A first version lost the lock of `exec 9>>lock; flock 9` with the keeper's node. So an opening goes back to its only holder before that locks it: `lock-outlives-the-node-that-first-opened-its-file`.

Sending every such file to the job's home was rejected. A frame's own list, which nobody else appends to, would then show that frame a stale size.

Tests: `subshells-append-to-one-log-on-the-server`, `frames-under-need-append-to-one-log-on-the-server` and `log-on-the-server-is-whole-when-its-first-writers-node-goes`.

On a farm of several machines, a `>>` to a shared path costs one more call to the agent, and the first on a node a round trip, which waits for a settled view. Writes to another node's log take a round trip, and share the fate of any far file if that node dies. There are three new messages between nodes.

It had three faults of its own: see [streams-70](streams-70.md). What real programs open by themselves is [moves-50](moves-50.md).
