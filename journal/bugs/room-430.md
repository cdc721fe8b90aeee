# room-430: `need --retry` added to a result that the lost attempt had made longer

An encoder gave its stdout its full size with `ftruncate`, or wrote a later part with `pwrite`, and was lost with its node. The next attempt went on from the first one's offset, and the job gave 0 with `HEADHEADbodytail`. So did `1<>result` over an older, longer file.

**Found by** an independent attack on the fix of [room-201](room-201.md).

**Cause.** A file that went on beyond its offset was taken for a log with another writer.

**Fix.** Such a file forbids the retry, unless stderr is another opening of it, as with `>log 2>>log`.

**Cost.** A frame with `>log` is not tried again if another process has appended to that log. With `>>log` it is.

**Test.** `retried-encoder-that-sizes-its-output-first-starts-afresh`.
