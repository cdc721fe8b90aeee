# night-1001: an old scene's checkpoint was resumed

Found by an independent test of the night's work. After an edit and `vp resume`, a frame that was evicted before it had written anything got `VP_RESUME=1`, and finished the old scene's picture.

**Cause.** Either of two rules could allow it. One compared the inputs only with those of this need's first attempt.

**Fix.** `Waiter::may_resume` alone decides. Where there are folders of runs, they must agree.

**Cost.** Once a frame's scene has changed, it begins afresh after each eviction too, for the rest of that job's attempts.

**Tests.** `old-scenes-checkpoint-is-not-resumed-after-an-early-eviction`.
