# membership-80: one pause of a second coordinator put a crash's report past 10 s

**How it showed.** One coordinator crashed, and another paused for 2.4 s just before it would have voted. In the simulator the verdict then came after up to 10.3 s, in 16 of 400 runs. A second pause added nothing.

**Found by** [a second reading of the fixes to membership](../readings/membership.md).

**Cause.** The third coordinator took over after 2 s, and unseated both. Their successors had to watch the dead node for 4 s from the start, and the paused one, now back, could no longer vote.

**Fix.** One new coordinator restores a majority, so a takeover leaves its seat to the one that was heard last. Within 7 s or so of a change of seats it at first unseated both as before, so that two sides of a cut cannot take over in turn.
Any choice of coordinators is safe, since verdicts also need each former term (`FormerTerms`).

**Test.** `ACrashedCoordinatorHasItsVerdictInTimeThoughAnotherPausesOnceOrTwice` in `tests/membership`.

**Cost.** If both have really crashed, one seat stays with a dead node until its verdict, and a third loss in that time needs another takeover.

**Just after a change of seats.** For 7 s nobody was spared, so the old delay remained for a crash and a pause in that time. Now a takeover unseats both only if both have been silent since
a recent change that unseated a living node, which is all that a lasting cut can look like. The test is `ACrashedCoordinatorHasItsVerdictInTimeThoughAnotherPausesJustAfterAChangeOfSeats`,
which passed 2,000 seeds. A pause that begins before the crash had no delay: `ACrashedCoordinatorHasItsVerdictInTimeThoughAnotherIsPausedAlready`.
