# operator-9405: a tag counted before its folder was proved

`vp tag 4 +gpu`, on a machine without the folder that is declared for that tag, gave it the queued frames, which all failed.

**Found by** an independent test of the operator's tools.

**Cause.** The view that added the tag left the node working, and a proof did not say for which tags it held.

**Fix.** A proof covers the node's tags that have folders, and the view that adds such a tag takes the node out of work until it has a new proof. That also holds when a machine joins with a tag that its file lacks.

**Cost.** The node takes no new work for a heartbeat or two.

**Test.** `tagged-machine-that-lacks-the-tags-folder-gets-no-frame`, `FolderProofs.ATagCountsOnlyOnceItsFoldersAreProved`.
