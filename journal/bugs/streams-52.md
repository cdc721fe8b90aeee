# streams-52: an interrupted job's last output was dropped though its reader was reading

The fix of [streams-11](streams-11.md) caused it. The client gave its reader 2 s in all, so a slow one missed the end, and the status was not 0.

**Found by** [an independent attack on the fixes to streams](../readings/streams.md).

The client now gives up only after 2 s in which nothing was read. It looks at how much its pipe holds too, since a pipe has room again only when a whole page
has been read.

Test: the case `slow-reader-gets-the-last-output-of-an-interrupted-job`. Cost: a reader that stops is waited for up to 4 s.
