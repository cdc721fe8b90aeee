# membership-407: a farm does not start again without a machine that was switched off just before it

A drained machine is switched off, and within 4 s the other daemons are stopped in good order. When they are started again, each logs "no answer from the coordinator" until that machine returns or one is given `--replace-coordinators`.

**Found by** an independent test of the operator's tools.

**Cause.** When the last coordinator leaves and only silent nodes remain, `Coordinator::apply_succession` gives the seat to one of them.

**Fix.** A coordinator takes its own leave only if it has since heard a member that stays, or none stays. Otherwise it gives the vacant seats to the silent nodes and stays on record, as if it had crashed.
So its daemon takes its seat back when it is started, and a silent node that was only cut off can go on without it.
To let a joiner take the seat from a draining node, as it does from a workstation ([membership-14](membership-14.md)), would have killed that node's processes if it was only cut off.

**Tests.** `farm-starts-without-a-drained-machine-that-was-switched-off-just-before`; `AFarmStartsAgainWithoutTheNodeThatFellSilentAsTheOthersLeft` and `ANodeThatWasCutOffAsTheOthersLeftGoesOnWithoutThem` in `tests/membership`.

**Cost.** The last coordinators to stop may wait for one heartbeat, or for 2 s if only silent nodes remain. The next start is then like one after a loss of power: it needs one of the coordinators on record, and waits for a takeover.
