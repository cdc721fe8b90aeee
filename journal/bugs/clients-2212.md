# clients-2212: `vp events` said nothing of lost orphans

A script ended without waiting, and a node failed with one of its frames. No line told of it, and `vproc_node_children_lost_total` stayed 0.

**Found by** an independent test of the clients.

**Cause.** Only a parent told of a loss.

**Fix.** The first coordinator tells of each job that had orphans on the dead node, and counts one for it.

**Test.** `events-tell-of-lost-frames-whose-script-has-ended`.

**Cost.** None.

**What is left.** The line has no `pid`, and stands for all of that job's orphans on the node. Coordinators know only which jobs have orphans where. To name them, a node would have to send a message for each orphan's end. The history names the lost frames.
