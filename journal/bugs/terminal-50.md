# terminal-50: a script that paused one of its frames was stopped as a whole

This came with the fix of terminal-10. At a terminal, `kill -TSTP $!` in a script stopped the whole job and `vp`, since the client was told whenever
any member of the first group stopped.

**Found by** [an independent attack on the fixes to the shell and the terminal](../readings/shell.md).

It is now told only if the first process stops, or the signal was sent to more than one process. Those are the stops that a shell would see.

`script-that-pauses-its-frame-is-not-stopped-itself` shows it. It has no cost.
