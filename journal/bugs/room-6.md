# room-6: a licence and cores stood free while the frame that wanted them waited

One frame waited for a busy node and wanted the only licence. The same user's other job, which could run anywhere, did not start.

**Found by** an independent review of version 0.2.0 (f0d7619).

A claim that was left idle passed to another user, but within one user's work it always went to the first in line.

Each backlog now counts how often it has left the things idle, and the claim goes to the one that has done so least. The counts start again whenever the user is given one of those things, so the first in line is not starved in turn.

The tests are `Turns.ALicenceIsNotSavedForTheSameUsersWorkThatGetsNoCores` and the case `free-licence-goes-to-a-frame-that-can-run`.

The last free licence can stand idle for half a second for each kind of need that is ahead and cannot run.
