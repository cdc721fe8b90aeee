# jobs-7103: a moved frame was charged the difference between two clocks

**Cause.** The destination aged the attempt by its own wall clock, less a time from the source's.

**Fix.** The source adds the stay, by its monotonic clock, as the move is committed. A lost attempt's end was likewise taken from its parent's clock, and is now reckoned back from the verdict.

**Test.** `frame-is-not-charged-for-a-machine-whose-clock-is-ahead`.
