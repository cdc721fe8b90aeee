# jobs-9223: a lowered count failed the frames of an automatic attempt

With a licence's count at 0 for a while, a job that lost its script's machine failed all its queued frames.

**Found by** an independent test of frames and retries.

**Cause.** Counts are checked as a need first asks, and every need of a new attempt is new.

**Fix.** In an attempt that no user has asked for, and for a requeued frame, a count that is too low is waited for.

**Cost.** There a need that asks for more than the farm will ever have waits, and `vp jobs` says for what.

**Test.** `lowered-count-fails-no-frame-of-a-running-shot`.
