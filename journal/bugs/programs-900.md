# programs-900: a start time that was read in a process's first 10 ms changed afterwards

psutil reads a child's start time just after the fork, and later took the child for another process: "its PID has been reused".

**Found by** `psutil-can-kill-a-command-under-need`, which failed in 32 of 64 runs on a busy machine.

**Cause.** The job's `/proc` limits a start to one tick before now, so that `ps` shows no age of centuries. That limit also caught every process younger than a tick, whose start then depended on when it was read. We first suspected the move, or two sources of the time of birth. Neither has a part.

**Fix.** Every start is told two ticks early, so a newborn is already within the limit. The case then passed 64 of 64 runs. To drop the limit's tick instead would leave no slack for a reader whose clock a move has shifted.

Test: `start-time-of-a-newborn-does-not-change`. Without the fix, 44 to 49 of its 50 children changed.

Cost: a process seems 20 ms older than it is. The limit still acts, and the start still changes, where the reader's clocks are behind by more than 10 ms plus the process's age.
