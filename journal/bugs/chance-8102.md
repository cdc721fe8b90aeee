# chance-8102: the last place of `vp usage` changed for a finished job

**Found by** a chance failure of `finished-frames-keep-their-figures-when-their-node-dies-later`, once in 176 runs: `core_hours_held` went from 0.001193 to 0.001192, though every frame's figures were as before.

**Cause.** Seconds were added as fractions, in the order in which the frames were read. That order depends on what the scribe still holds, and on how many files the job has.
One total in 18 lies just half way between two figures of six places, and was then rounded either way.

**Wrong guess.** That the case had missed the scribe's process, which ends soon after the job. It passed with a pause of 1.5 s before that look.

**Fix.** Whole microseconds are added. Their sum is exact up to 285 core years.

**Test.** `usage-is-the-same-in-any-order-of-the-frames`.
