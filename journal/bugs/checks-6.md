# checks-6: `make faults-farm` failed because a node with a broken link was declared dead

**How it showed.** In one run, node 34 was cut from half of the workers for 5.7 s and dropped. Two of the three seats had moved 1.1 s before the cut.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** The test's, as far as can be told. The nemesis spares the coordinators that it knows of, but seats can move to the far side, and a node that reaches only one coordinator can have no lease.
That run's history lacks the far side, so this is not proved of it. Staged in `ABrokenLinkCostsANodeItsLifeOnlyIfTwoSeatsMoveToTheFarSide`, the node dies if two seats move there and lives if one does.

**Fix.** The history records the far side. A death is excused only if broken links cut that very node from two coordinators of one term, for 2.5 s or more. Any other broken link must still kill nobody.

**Cost.** None. `make faults-farm` was not run again.
