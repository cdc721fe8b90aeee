# core-432: a workstation's standby did not know the nodes that joined after its ticket

A `vp run` that was stopped by SIGSTOP lost its job, with status 129, when the nodes of its ticket were down, though the job ran on a later node.

**Found by** an independent attack on the fix of [core-202](core-202.md).

**Cause.** The standby was forked before the list of nodes had come.

**Fix.** It is started again if that list has a new address.

**Cost.** One more fork for a client whose ticket is out of date.

**Test.** `stopped-workstation-keeps-its-job-through-a-node-that-was-added-after-its-ticket`.
