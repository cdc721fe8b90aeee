# streams-51: a retry cut a finished frame's output out of a shared file, and gave a shared list out twice

The fix of [streams-22](streams-22.md) caused it. `need --retry` took all that a dead node had written to its stdout for the lost attempt's. If another frame on
that node had written to the same file and ended well, its lines were cut off, and the job gave 0. An input was put back in the same way, though the script or
another frame had read on in it, so they got lines a second time.

**Found by** [an independent attack on the fixes to streams](../readings/streams.md).

A request on a file now names the caller's eldest ancestor on its node, which for a need's processes is the attempt. The home keeps the last such name, and how
many bytes in a row were used under it. Output is cut back, and input put back, only if all that was used since the attempt began was the attempt's. Otherwise
output stays as it is, and input forbids the retry, so that the job fails.

Tests: the cases `retry-leaves-the-output-of-a-finished-frame` and `retry-does-not-give-a-shared-list-out-twice`. Cost: fewer retries of frames that share an
input, and a few bytes in each request and record. The client's own stdin is counted only by node, so two frames that read it on one node count as one.
