# promises-23: a program that waits in vfork for a stopped child can neither be moved nor be refused

Without a fault a call never fails (P33), and `vp` never hangs (P63). In the local half of seed 620101 of the promise check, Ctrl-Z stopped a child of dash between `vfork` and `exec`.
Each request to move the parent then took 10 s and gave `retry`, and several of them in a row outlasted the check's patience.

**Found by** [the promise check](../promise-runs.md).

The cause is from reading. A freeze is refused for such a child, but its parent's is begun, and cannot end while the parent is in `vfork`.

That parent never stopped either, so `vp shell` never prompted again (P98). Seed 620102 met it again. Linux does the same: of 250 stops of a dash that ran `sleep` in a loop, 2 were not reported within 0.15 s on plain Linux, 1 on d050656 and none on 513b4df.

Now the parent is refused while its child is stopped before `exec`. So are both once the child has gone 5 s without one, as when it blocks in opening a FIFO.

The cases are `move-of-a-parent-whose-vfork-child-is-stopped-gets-a-final-answer` and `move-of-a-parent-whose-vfork-child-is-blocked-gets-a-final-answer`. The missing prompt is left as it is on Linux.
