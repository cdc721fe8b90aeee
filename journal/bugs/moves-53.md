# moves-53: a move swallowed a program's write error

A program wrote to a full share, was moved, checked its `fclose`, and ended with 0 although nothing was stored. This is a sibling of [streams-3](streams-3.md).

**Found by** [an independent attack on the fixes to moves](../readings/moves.md).

A move flushes each file by closing a copy of it. When that failed, the move was refused, but a file server may report the error to one close only. The error is now also a notice that forbids success. So is a lack of room or an I/O error in the flush before a process leaves its machine.

Test: `moved-program-hears-of-a-write-error`, on FUSE. The second flush has no test, since a child's exec takes the error first, as on Linux. It cost nothing.
