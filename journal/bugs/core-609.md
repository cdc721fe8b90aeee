# core-609: two subreapers can both collect one lost orphan

**Found by** the simulator, in the schedule 2000000000015981 of the workload with subreapers, on 731a9548. It has not been shown on real daemons, and we have not looked for it on an earlier build.

**Cause,** as the trace and the code suggest. A process leaves a deposit with each of its subreapers, which names those with a better right. This one's node crashed, and only then did a nearer ancestor become a subreaper, so no deposit named it.
When the lost process's parent ended, it handed the loss to the nearer one. The farther one offered its deposit only to that parent, found it gone, and adopted the process too.

**Mended.** To a subreaper that offers it a lost child, a parent is not gone until it has passed that child on. And a subreaper whose offers have all been turned down asks once more whether anybody has the process, before it adopts it.

To withdraw the deposits instead was rejected. The farther subreaper may have decided already, and it would not get the process if the nearer one's node then died.

**Tests.** The scenario `late-subreaper`, and the plant `adopted-by-two`.
