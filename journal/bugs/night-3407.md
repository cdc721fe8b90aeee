# night-3407: make builds from a list that a deadline cut short

Found by an independent test of the mend of [known-38](known-38.md), which leaves it.

If a drain's deadline ends the need in a `$(shell ...)`, make builds from half of its output, and the job gives 0.

**Cause.** `note_collected` (`native/calls/unheard_losses.cc:83`) looks only for a node's failure, and this child's status is that of an eviction.

**Fix.** Any loss that the child tells of counts.

**Test.** `make-builds-nothing-from-a-list-that-a-deadline-cut-short`.
