# room-72: a need that ends as its node dies can be counted wrongly

A need's node tells the parent of its end, and tells the coordinators apart from that. If it dies with only one of the two sent, the count in `vp jobs` and the list of `vp failures` differ from what `wait` gave.
The script's own statuses are right.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

**Still open.** The parent's node would have to do the counting, and init's for orphans. No fix has been tried.
`Progress.ANeedThatEndsAsItsNodeDiesIsCountedAsItsParentSawIt` in `tests/client` shows it, and is marked as expected to fail.

A user sees: a frame that ends in the instant in which its node dies can be counted as lost although `wait` gave 0, or the other way round.
