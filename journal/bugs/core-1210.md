# core-1210: a hung-up orphan still got its dead parent from `getppid`

**Found by** an independent test of the core.

**Cause.** An exit told the children and had the group reviewed at the same time, and the hang-up could go by a quicker way.

**Fix.** The review is asked for once the children have heard. The exit still stops anchoring its group first, so that an orphan never finds the group anchored by its dead parent.
We did not make all reviews wait for such an exit: two parents, each with a child in the other's group, would wait for each other.

**Test.** `hung-up-orphan-has-init-for-its-parent`.

**Cost.** One more round trip in the exit of an anchor that leaves children. If one of those is on a silent node, the hang-up waits for the verdict.
