# moves-50: real programs that each opened one shared log lost lines

Appends from two machines overwrite each other on NFS, and the status was 0. [moves-21](moves-21.md) had mended this for the `>>` of a job's `vsh` processes, and [files-10](files-10.md) for a log that a program inherits.

**Found by** [an independent attack on the fixes to moves](../readings/moves.md).

On a farm, a real program that has opened a shared file with `O_APPEND` now asks for its keeper before the open returns (`src/native/calls/logs.cc`). If that is its own node it keeps the real descriptor,
so a frame's own log is as it was. Otherwise its opening becomes a stream and goes to the keeper, and the program gets a proxy under the same number, and a filter that traps its writes.
A log that a moving program leaves behind seeks its keeper too.

Many lock files are opened for appending. `flock` takes the opening back to its holder, as for a shell. For a record lock the program is given a real descriptor again, so that it need not go to the keeper.
A program that cannot be given a proxy, since it has a filter of its own or too few descriptors, fails its job with a notice.

Tests: `real-programs-open-one-log-on-the-server`, `threads-on-several-machines-keep-one-log-open` and `frames-lock-a-file-that-they-open-for-appending`.

Cost: each such open waits for a round trip, the first time on a node, and for a question to the file server. Away from the keeper every open and write is a round trip, all of the program's writes are trapped until it has a shortcut,
and the log shares the fate of any far file. There are two new messages between an agent and its daemon.

[streams-80](streams-80.md) has what this fix broke, [streams-82](streams-82.md) a descriptor that gets `O_APPEND` later, and [streams-83](streams-83.md) different jobs.
