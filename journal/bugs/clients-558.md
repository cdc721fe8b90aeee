# clients-558: one `kill` of a `vp run` under `timeout` could skip the grace

**Found by** an independent attack on the fix of [clients-603](clients-603.md).

**Cause.** `vp` gets three signals: the user's to the group, and those of `timeout` to its child and to its group. If it runs between the last two, it took only one for an echo, and the other for a second Ctrl-C.

**Fix.** A signal that was dropped because the parent had passed it on may have one echo of its own, from the leader of `vp`'s group.

**Cost.** A script that is `vp`'s parent and leads its group, and within half a second of somebody else's signal sends two more on purpose, has to send a third or wait for the grace.

**Test.** `kill-of-a-job-under-timeout-leaves-it-its-grace` forces that order.
