# room-72: a need that ends as its node dies can be counted wrongly

A need's node tells the parent of its end, and tells the coordinators apart from that. If it dies with only one of the two sent, the count in `vp jobs` and the list of `vp failures` differ from what `wait` gave.
The script's own statuses are right.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

**Still open.** One fix was built as a trial. Each node noted the statuses that its processes were given for their children, and told the coordinators of them at each death. These waited 300 ms before they wrote a dead node's account, and corrected it.
In the test below it misstated none of 800 runs. It was not kept, since it is not yet sound: its notes had no bound, it adds work to every exit and a message for every job on every node at each death, and it does nothing for an orphan or if the parent's node dies too.
By reading, it also cannot take back a `done` that was written before the verdict, since counts only rise; no run staged that. A need would have to be marked in its exit report, and be counted only once its parent has acknowledged that.
Two forms of that were thought through, and not built. If the need's node counts it at the acknowledgement, the count races with the job's end, so `vp jobs` could be short with no fault at all.
If the parent's node counts it, the same window opens at that node's death, and a need can then be counted twice. A record of each attempt by its PID, which can be corrected, would close both.
`Progress.ANeedThatEndsAsItsNodeDiesIsCountedAsItsParentSawIt` in `tests/client` shows it, and is marked as expected to fail.

A user sees: a frame that ends in the instant in which its node dies can be counted as lost although `wait` gave 0, or the other way round.
