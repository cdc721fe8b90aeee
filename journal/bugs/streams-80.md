# streams-80: a log's proxy lost locks, its offset, and calls that the real descriptor had served

All of these came with the fix of [moves-50](moves-50.md), and only away from the log's keeper.

**Found by** [an independent attack on the keepers of real programs' logs](../readings/streams.md).

**Locks kept nobody out on a mount that keeps them to itself.** `flock` on a proxy asked for no claim. And for a descriptor that the agent had opened, the mount was sought by an ID that the program's mounts do not have.
The mount is now found by the path, and a log's `flock` is claimed. The case is `lock-on-a-file-server-holds-among-machines`.

**A lock ended in silence.** To put a proxy in a descriptor's place closes it, which ends the process's record locks on that file. Such a process now keeps the real descriptor.
To take a log back for a record lock ended its `flock`. The program now gets the very opening that has it. The case is `lock-outlasts-a-second-opening-for-appending`.

**A log that was taken back began at offset 0.** It now keeps its offset. The case is `log-keeps-its-offset-when-it-is-locked`.

**`fchmod`, `fchown`, `futimens`, `fallocate` and `mmap` failed** in a program that could not go to the keeper. They are now made on another opening, which the program has for that one call. One that holds a record lock on the file takes the log back instead. A shared mapping that can be written still needs the keeper's node.
The case is `frame-that-cannot-move-changes-its-logs-mode`. An open file's record lock on a log now takes it back too, in a program that has opened a log itself; no case shows that.

Cost: away from the keeper, an open for appending reads the status of each of the program's descriptors.

A record lock on an opening that has an `flock` fails with `ENOLCK` if that opening is on another node and the program cannot go there.
