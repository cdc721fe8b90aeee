# operator-6204: a farm's only worker takes no work with a new scratch

Found by an independent test of the operator's tools.

A farm's only worker takes no work after `scratch` is made anew, if a retired worker had the old one.

**Cause.** `scratch_allows_work` (`membership/one_scratch.h:42`) wants a second machine before it overrules an absent one, however long that has been gone. Nodes that take no work are no allies, and no command forgets a node.

**Release.** 0.3.0 passes.

**Test.** `only-worker-takes-work-with-a-new-scratch-though-another-was-retired`.

**Mended.** The vote is gone. `vp cluster mark` [declares the new folder](../shared-folders.md).
