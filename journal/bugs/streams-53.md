# streams-53: one job's stalled file kept every view from settling

The fix of [membership-31](membership-31.md) caused it. A home confirmed a file's new holder only once it had measured the file, which asks the file server. A
view settles only when every node's holdings are confirmed. So if a node died while a process was leaving with a stalled file, other jobs did not end.

**Found by** [an independent attack on the fixes to streams](../readings/streams.md).

The home now waits at most 1 s for the measurement, or for a home that has gone meanwhile. A record that has been sent is still waited for.

Test: the case `stalled-file-of-a-moving-process-holds-up-no-death-report`. Cost: if the home dies while its file server has been stalled since the file was first
shared, the file is lost, and the job fails.
