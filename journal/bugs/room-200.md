# room-200: `need --retry` ran on empty input after an attempt that had been moved

A frame read its list, was moved, and was lost with its new node. The next attempt got no input, or wrote its output a second time, and the job gave 0.

**Found by** an independent test of room and retries.

`need` judged by node ([streams-22](streams-22.md)), and took the dead node's use of a stream for all of the attempt's. What a real program does through the kernel, at a stream's home, is not counted at all.

A need whose command has begun now says so in the report that precedes its move, and `wait` tells its parent. After such an attempt every node's use counts. A file is put back if the counts explain its whole offset and are all the attempt's.
Otherwise, or if a pipe has been read, there is no retry, and the job fails. To judge every attempt in that way was rejected: a real shell that reads on in a shared list would then forbid the retry of frames that never moved.

The cases are `retried-need-that-has-moved-reads-all-of-its-list`, `retried-need-that-has-moved-writes-its-output-once`, `retried-need-that-left-its-parents-node-reads-all-of-its-input` and `retried-need-that-left-its-parents-node-does-not-run-on-an-empty-pipe`.
The cost is fewer retries of frames that have been moved, or for which a move was begun, and a byte in each report and child's entry.

At first any pipe that such an attempt could read forbade the retry, and `make -j` gives its recipes one. An independent attack on the fix found that. A pipe's home now counts it as a read when it gives the kernel's read end to a real program,
so a pipe is judged by its counts too. The case is `moved-frame-under-make-is-tried-again`. A moved frame is still not tried again if, meanwhile, any real program that holds its pipe was started on the pipe's home,
or one there wrote to the file that is its stdout: nothing tells those from the attempt's own doing.
