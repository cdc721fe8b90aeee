# operator-4904: a stopped local cluster gives other users 75

`vp` tells them that the farm's other machines may be running, though there are none. The owner gets 1.

**Found by** an independent test of the mend of [core-4003](core-4003.md), which brought it.

**Cause.** `Directory::may_be_part_of_farm` (`net/directory.cc`) looks in `private`, which is closed to them, and takes that for a farm.

**Fix.** `vp cluster up` leaves a public mark in a farm's folder, and only that gives 75.

**Test.** `local-cluster-that-is-down-gives-another-user-a-final-no`.
