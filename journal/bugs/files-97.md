# files-97: a program that held its log's lock wrote over its own lines

This came with the fix of [moves-50](moves-50.md). Away from the keeper, a record lock put a real descriptor in the place of the one that it was taken through. A copy of that, as `2>&1` makes, stayed a proxy.
What was appended through the copy was then overwritten, with status 0.

**Found by** [an independent attack on the mends to files and logs](../readings/late-fixes.md).

**Fix.** All the program's descriptors of that proxy are replaced.

**Shown by** `frame-that-holds-its-logs-lock-appends-through-two-descriptors`.

**Cost.** To take a log back looks at each of the program's descriptors. [files-96](files-96.md) has what became of their appends.

**Limits.** A second opening of the log, and another process's copy, stay proxies. Neither was staged.
