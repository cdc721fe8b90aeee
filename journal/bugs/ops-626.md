# ops-626: a loss of power after `vp cluster rekey` could leave the secret empty

The command renamed new files over the secret and etcd's keys, and said that the step was taken, with no `fsync`. The order of the calls was seen; no power was cut.

**Found by** an independent test of the operator's tools.

**Cause.** The drafts were written as any other file of `vp`'s, which need not last.

**Fix.** All drafts are on the disk before the last gets the name that marks the step as one to finish. The folder is synchronised before each rename, and after the last.

**Test.** `rekey-outlasts-a-loss-of-power`.
