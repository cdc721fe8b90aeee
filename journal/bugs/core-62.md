# core-62: a subreaper did not hear of a process that was lost together with its parent

A worker and its parent were on one node, which crashed. The subreaper above them collected the parent, and was then told that it had no children.
Only the parent had a record of a living child. The deposits of [core-5](core-5.md) were made at an exit, and only with the nearest subreaper.

**Found by** whom, or how, was not recorded.

A process now leaves a deposit with every subreaper above its parent: before it first runs, after each change of group, and at its exit. After a node failure a
subreaper asks after each of those processes. One that nobody has is offered to its parent and to each nearer subreaper in turn, and is adopted if none takes it.
So it is collected also if the nearest subreaper was lost with it. A `wait` withdraws all the deposits before it returns the status.

The case is `subreaper-hears-of-a-worker-lost-with-its-parent`, and the scenarios are `lost-with-parent`, `lost-with-subreaper` and `lost-below-two`.
The simulator's model now knows subreapers (`sim/model/adoptions.cc`). It found that a zombie whose group its parent had changed was adopted in its old group,
and that the wait for a deposit used up the time for which a fatal signal lets handlers run. Both are mended.

Below a subreaper, a new process that is not its child starts one round trip later, or after the verdict if that one's node is silent. After a node failure a subreaper
sends one question for each descendant, where it sent one for each parent. Other processes pay nothing. The requests `Entrust` and `Offer` replace `Deposit`.

A process that is lost with its parent before it has ever run leaves no status, as if the fork had not happened. For the time between the failure and its adoption, see [core-80](core-80.md).
