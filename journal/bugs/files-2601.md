# files-2601: appends through a copy of a log stayed in the cache

Found by an independent test of the mend of [files-1311](files-1311.md), which had caused it. A paused node overwrote a healthy job's lines, as in [files-1008](files-1008.md).

**Cause.** A number that `dup`, `F_DUPFD` or a socket had given was watched only if it had a proxy.

**Fix.** It is watched for such a log too.

**Tests.** `healthy-jobs-lines-outlast-a-paused-node-that-wrote-through-a-copy` and `healthy-jobs-lines-outlast-a-paused-node-that-was-passed-its-log`.
