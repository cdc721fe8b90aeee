# streams-117: the reader of an empty pipe is killed if the home dies while the pipe is exposed

P110 allows the kill only if a living writer's bytes were lost. But a home warns a pipe's readers whenever it *may* hold such bytes, and assures them again only when it has been quiet and empty for 25 to 50 ms.
It cannot see into a pipe that is in the kernel without asking the agent, so the end or the move of any program of the job that has a pipe exposes it. K15 admitted this.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

**Still open.** No fix was built. The home could ask the agent before it warns, and not warn if the pipe is empty and no answer with bytes is on its way. That would mend the case
`reader-of-an-empty-pipe-outlives-a-node-where-programs-keep-ending`, at a round trip for each exit, but not the 50 ms after a pipe has been emptied.

A user sees: if a node dies within a twentieth of a second of a write to one of its pipes, or of the end of a program that could write to it, a reader elsewhere is killed for lost input although nothing was lost.

**Now a stated limit,** which is no fix. The kill is promised whenever bytes may have been lost. It is loud. The case `reader-of-a-pipe-whose-bytes-may-be-lost-is-killed-for-that` asserts what is promised, in place of `reader-of-an-empty-pipe-outlives-a-node-where-programs-keep-ending`.

**Mended for the end of a program.** The exit waits while the agent looks into the pipe (`Exposure::holds_up_exit`). If that is empty, and no answer has carried bytes since the last assurance, nobody is warned.
The core asks for an exit's debts until none is new, so an ended program counts as without pipes after its first look. That is why a move or a signal cannot use this: the program may write again.
The cases are `reader-of-an-empty-pipe-outlives-a-node-where-programs-keep-ending` and, for the other side, `reader-takes-no-end-for-a-line-that-an-ended-program-left-in-a-lost-pipe`.
It costs a round trip to the agent for each such exit, which replaces the one to the readers if the pipe is empty.

**Open,** with the case `reader-of-an-empty-pipe-outlives-a-node-where-a-program-keeps-signalling`. A reader is still killed if the home dies within 50 ms of a write, a move or a signal there, or of an exit while the job has a backlog.
That time can be shortened but not ended: a reader cannot tell a home that died before its assurance from one that died with more bytes, unless writers keep copies.
