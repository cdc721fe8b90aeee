# faults-2: two processes held one lock, and the job gave 0

The loss of a lock was told only to nodes that still held the file when its home's death had been ruled on.

**Found by** the promise check, in an independent review of version 0.2.0 (f0d7619).

A locked file now counts as damaged unless its home has acknowledged the close, and the job does not end until that is known. The home tells every holder when
the file is locked or unlocked, so this holds whichever node took the lock.

Tests: the cases `lost-lock-is-told-though-its-holder-ends-soon` and `lock-that-another-node-took-is-missed`. Cost: a message to each holder for each change of
a lock. A job also fails if the home dies just after the close, before it has answered.
