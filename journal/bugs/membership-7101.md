# membership-7101: draining coordinators gave the only seat to a node that had just died

Found by `farm-outlives-the-one-machine-that-had-mounted-its-scratch`, which failed 4 runs of 15 once nodes noticed their mounts sooner.

Of four nodes, one crashed, and within a second the three coordinators began to drain in order to restart. The farm then stood still for good.

**Cause.** Draining nodes give up their seats if any other is open, and the dead one was no suspect yet. It became the only coordinator, so nobody could take over.

**Fix.** A sole heir must have been heard since the view in which the others were marked as draining (`Coordinator::may_be_sole_heir`). Until then they keep their seats.

**Test.** That case. It races, so one pass shows little. The simulated tests of membership pass, but none stages this, and the model has no drains.
