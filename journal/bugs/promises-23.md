# promises-23: a program that waits in vfork for a stopped child can neither be moved nor be refused

Without a fault a call never fails (P33), and `vp` never hangs (P63). In the local half of seed 620101 of the promise check, Ctrl-Z stopped a child of dash between `vfork` and `exec`.
Each request to move the parent then took 10 s and gave `retry`, and several of them in a row outlasted the check's patience.

The cause is from reading. A freeze is refused for such a child, but its parent's is begun, and cannot end while the parent is in `vfork`. The parent could be refused as well.

That parent never stopped either, so `vp shell` never prompted again (P98). We believe that Linux does the same to a shell whose child is stopped before its `exec`, but did not try it. The time in which that can happen is longer here.

**Still open.** The case `move-of-a-parent-whose-vfork-child-is-stopped-gets-a-final-answer` fails on 7142052 and on 513b4df, and its control passes. No case shows the missing prompt.

A user sees: if Ctrl-Z stops a program's child between `vfork` and `exec`, `vp migrate` of that program waits for 10 s and gives 75, saying that an agent is not answering.
