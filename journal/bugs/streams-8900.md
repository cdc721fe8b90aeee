# streams-8900: a write succeeds after `wait` has returned a real reader, while other output waits on that node

Such a write must bring SIGPIPE (P113). This is another cause beside those of [promises-12](promises-12.md), and needs no move and no failure.

**Found by** [the promise check](../promise-runs.md#for-version-040), twice, in shells that had tried to move to a failing node and then executed `head`.

**Cause, by reading.** A real program at a pipe's home gets the kernel's read end, and its node's hold is closed once it runs. No close may overtake the job's backlog on that node, so `Holdings::put_off_close` keeps the end until that is acknowledged.
A program's exit waits for the closes that its job has sent, but not for one that is still put off. So it is reported while the home has the kernel's read end open.

**Open.** The case `write-after-wait-finds-a-program-gone-while-a-siblings-output-waits` stops the client while a sibling prints, and is expected to fail. Its control, with the client running, passes.
It fits the check's records: both readers were real programs, and the one that a listing shows was on its writer's node. The records do not show the backlog, so we cannot prove that it was this.

**A wrong guess** was the copy at the destination of the move that was given up. One of the two destinations had lost TCP before the job began. Four readers that moved to a node that stayed paused until its verdict all brought `EPIPE`.

**Weighed, and not built.** Every real program's exit could take over its job's closes that are put off. But an exit does not wait for a silent client, so an unrelated one would then let SIGPIPE overtake the output of a shell that had printed and closed the end.
A fix must tell those closes apart. By reading, a shell that closes the end before it exits has the same gap.
