# operator-2203: a node took a frame after vp drain had given 0

Found by an independent test of the operator's tools.

While etcd stalled, `vp undrain` gave 75, and then `vp drain` gave 0. When etcd returned the node opened, took a frame and closed again.

**Cause.** The drain judged by the present view, though the wish to open was in one that was being stored.

**Fix.** A node that has asked to open sees that through before it drains again.

**Test.** `drained-node-stays-empty-after-an-undrain-that-was-held-up`.

**Cost.** Such a drain takes a view longer. If it times out first, with 75, the node stays open.
