# ops-602: a refused wipe left etcd dead

On a farm of one or two machines, `vp cluster restart --wipe etcd1` was refused, since that member has the only copy of the data. But it had already been killed, so every `vp run` hung.

**Found by** an independent test of the operator's tools.

**Cause.** The command killed first and checked afterwards, and started nothing after a failure.

**Fix.** It checks first. If the wipe cannot begin for another reason, such as a full disk, it starts what it has killed with the data that it had, and gives 1. That second path has no test.

**Test.** `refused-wipe-leaves-the-only-etcd-member-running`.
