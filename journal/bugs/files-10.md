# files-10: `./frame >>log &` lost most of its lines on a file server

Each frame's lines overwrote the others', with status 0. bash opens the log on one machine, and placement opened it again on each frame's machine, where the cached size is stale. `vsh` had the same fault in another way: it placed the child first, and the child then opened the log.

**Found by** an independent review of version 0.2.0 (f0d7619).

On a farm of several machines, a shared file that is open for appending now becomes a stream, whose home is the node that opened it. `vsh` starts a background command beside its parent if it has a `>>` no later than its first command that does any work, even inside a function or after a `cd`, and places it at that command.

Tests: `frames-append-to-one-log-on-the-server`, and `frames-of-a-plain-script-append-to-one-log-on-the-server`, which also requires that the frames spread.

It costs a round trip for each write to such a log, and a move of its own for each such child of `vsh`. A program that both reads and appends to a shared file, on a descriptor above 2, stays where it is.

A later `>>` in a subshell that has been placed, and a log whose home is drained, are [moves-21](moves-21.md). Real programs that open one log by themselves are [moves-50](moves-50.md).
