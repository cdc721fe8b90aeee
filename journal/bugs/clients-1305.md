# clients-1305: stopping the only daemon lost a finished job's frames

SIGTERM just after a job lost its counts, and 3 of its 4 frames.

**Found by** an independent test of the mends to the history and to removed files.

**Cause.** That of [operator-1215](operator-1215.md).

**Fix.** The same.

**Test.** `orderly-stop-keeps-a-finished-jobs-counts-and-history`.
