# core-609: two subreapers can both collect one lost orphan

**Found by** the simulator, in the schedule 2000000000015981 of the workload with subreapers, on 731a9548. It has not been shown on real daemons, and we have not looked for it on an earlier build.

**Cause,** as the trace and the code suggest. A process leaves a deposit with each of its subreapers, which names those with a better right. This one's node crashed, and only then did a nearer ancestor become a subreaper, so no deposit named it.
When the lost process's parent ended, it handed the loss to the nearer one. The farther one offered its deposit only to that parent, found it gone, and adopted the process too.

**Still open.** No fix was built. The parent would have to withdraw such a child's deposits before it counts as gone.
`OpenSchedules.test_a_lost_orphan_goes_to_one_subreaper` in `tests/e2e` shows it, and is marked as expected to fail. `make plants` stops at this schedule, since it first demands that the simulator pass with no plant.

A user sees: if a process becomes a subreaper after a descendant has died with its node, but before that is known, it and a farther subreaper can both collect that descendant's status.
