# night-2703: a frame's own FIFO below a link cost it its receipt

Found by an independent test of the mend of [night-1309](night-1309.md), which had caused it.

**Cause.** On one machine, the path was noted with its links when the FIFO was made, and without them when it was opened.

**Fix.** Both are resolved.

**Cost.** None.

**Test.** `frame-with-a-fifo-of-its-own-below-a-link-is-skipped`.
