# streams-8900: a write succeeds after `wait` has returned a real reader, while other output waits on that node

Such a write must bring SIGPIPE (P113). This is another cause beside those of [promises-12](promises-12.md), and needs no move and no failure.

**Found by** [the promise check](../promise-runs.md#for-version-040), twice, in shells that had tried to move to a failing node and then executed `head`.

**Cause, by reading.** A real program at a pipe's home gets the kernel's read end, and its node's hold is closed once it runs. No close may overtake the job's backlog on that node, so `Holdings::put_off_close` keeps the end until that is acknowledged.
A program's exit waits for the closes that its job has sent, but not for one that is still put off. So it is reported while the home has the kernel's read end open.

The case `write-after-wait-finds-a-program-gone-while-a-siblings-output-waits` stops the client while a sibling prints. Its control has the client running.
It fits the check's records: both readers were real programs, and the one that a listing shows was on its writer's node. The records do not show the backlog, so we cannot prove that it was this.

**A wrong guess** was the copy at the destination of the move that was given up. One of the two destinations had lost TCP before the job began. Four readers that moved to a node that stayed paused until its verdict all brought `EPIPE`.

**Another form.** A program on another node gives its read end back just before it tells of its exit, and that close was put off in the same way. The case is `write-after-wait-finds-a-far-program-gone-while-a-siblings-output-waits`.
The backlog need hold no output, since counts of lent input join it too. That is how [promises-5300](promises-5300.md) came back.

**Fix.** A node marks each read end that it gives to a real program. If the close of such an end is put off, the next exit of a real program of that job there takes it over, as if it were that exit's own:
the exit is reported once the home has answered, and the close passes a silent client, as every exit's does.

**Options.**

- *Every exit takes over all of its job's closes.* An unrelated exit would then let SIGPIPE overtake the output of a shell that had printed and closed the end.
- *Close at once, and give the debt to all of the node's real programs.* Programs that never printed would then wait for a silent client, and it does nothing for a home elsewhere.
- *Put the pipe in doubt while its close is put off.* Writers would wait for the client though their reader lives.

**Cost.** While such a close is put off, a real program's exit waits for the acknowledgement of other processes' output on its node. That is one round trip, or up to half a second if the client has just fallen silent.

**Left.** By reading, a shell that closes its end and exits later has the same gap, and so has a reader that moved from a node whose client is silent. [The limits of streams](../../docs/internals/streams.md#limits) have both.
