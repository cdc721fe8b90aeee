# operator-9709: a tag's folder that is marked again stops every other machine

Found by an independent test of the operator's tools.

**Promise.** Only the nodes with its tag need a folder that was declared with `--tag`. To move a folder, copy it with its marker, and mark it again.

**How it shows.** The operator moves the GPU machines' `/models`, and gives `vp cluster mark /models`, as the manual and `vp nodes` both say. It gives 0. The folder has lost its tag, so every machine without a GPU stops taking work. Only `vp nodes` says why.

**Cause.** `mark` (`cli/cluster/mark.cc`) keeps the tag, as its comment says. `cluster_mark` then replaces it by the option's, which is empty, unless `--counts-changes` was given.

**Fix.** The tag stays unless another is given.

**Test.** `folder-that-is-marked-again-keeps-its-tag`.
