# clients-558: one `kill` of a `vp run` under `timeout` can skip the grace

**Found by** an independent attack on the fix of [clients-603](clients-603.md).

**Cause.** `vp` gets three signals: the user's to the group, and those of `timeout` to its child and to its group. If it runs between the last two, it takes only one for an echo, and the other for a second Ctrl-C.

**Still open.** No fix has been tried. The client would have to drop one echo of each kind.
The case `kill-of-a-job-under-timeout-leaves-it-its-grace` forces that order.

A user sees: one `kill %1` of `timeout 100 vp run shot &` can now and then count as two signals, so the job is killed with no grace.
