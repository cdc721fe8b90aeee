# core-1305: needs failed while their only machine had another scratch

Found by an independent test of the fix of [operator-1001](operator-1001.md).

Frames failed with "no node has tag gpu" while that machine had not yet mounted its scratch.

**Cause.** Such a node takes no work, and so counted as no node that could meet a need.

**Fix.** That of [operator-1003](operator-1003.md).

**Test.** `needs-wait-for-a-machine-that-mounts-scratch-late`.
