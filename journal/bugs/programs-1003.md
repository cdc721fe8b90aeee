# programs-1003: under `need`, a pseudo-terminal became a pipe

A frame that a wrapper had given a terminal buffered its output on another node, and lost its last lines in a crash.

**Found by** an independent test of real programs.

A real program that executes `need` becomes a managed shell, and all its descriptors became streams without the question that a move asks. Both now use `Capture::obstacle_to_leaving`.
A stream keeps the answer, and a shell that holds such a stream is neither moved nor placed. So the need waits for room on its own node. If that node can never meet it, the job fails and is told why: see [programs-2101](programs-2101.md).

The case is `need-keeps-the-terminal-that-its-wrapper-made`.

**Cost.** Files, folders and sockets are excepted: see [programs-1300](programs-1300.md). Needs that inherit a terminal of the job's own making, a device or a memfd no longer spread. Streams carry the reason when they travel.
