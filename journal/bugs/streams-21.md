# streams-21: `O_NONBLOCK` that was set before a move could not be cleared after it

A moved program got a new description with the same flag. When it cleared that, the old description stayed non-blocking, and the script's next reader took
`EAGAIN` for the end.

**Found by** an independent review of version 0.2.0 (f0d7619).

The calls that set the flag on descriptors 0 to 2 are now trapped. A process that has set it takes it along: the description that it leaves is made blocking
again when it is frozen, and non-blocking if the move is given up.

Test: the case `restored-blocking-mode-survives-a-move`. Cost: a trap for each such call. A relative that stays behind sees the flag cleared at the move, and
not at the program's end.

The same now holds for a pipe under any higher descriptor, unless the process has forked since or another on its node has set the flag too, since that one may rely on it.
`vfork` and `posix_spawn` count as forks: at first they did not, and a worker that had been handed the pipe found it blocking.
The cases are `blocking-mode-of-a-higher-descriptor-survives-a-move`, `forked-worker-keeps-its-nonblocking-pipe-when-its-parent-moves` and `spawned-worker-keeps-its-nonblocking-pipe-when-its-parent-moves`. Cost: the calls that set the flag are trapped on every descriptor, sockets too.

**Still open.** The flag is not shared between nodes. It would have to be kept at the pipe's home, and be asked for by every read and every `fcntl`. The case is `blocking-mode-is-shared-between-nodes`.
So a parent or sibling that relies on the flag without setting it finds the pipe blocking once the setter has moved. And a program that sets it on a higher descriptor, starts a child and then moves cannot clear it.

**Weighed, and not built.** No refusal will do: Node.js, `ssh` and `make` set the flag on pipes that other frames hold, and those frames do not rely on it. An exact design needs all of these:
- The flag at the pipe's home and at the client, with `F_GETFL` and every `F_SETFL` on a proxy trapped, and the flag in each answer that says to wait. It must move with the home, and outlast its death.
- One description for all the programs at a pipe's home, which today each get their own.
- A mark that tells those descriptions from one that a program has opened anew, as by `/dev/stdin`.

It would also bring Linux's harm to the farm: one frame that sets the flag on the job's stdout would give `EAGAIN` to all the others, for good if it were lost with its node.

A user sees: when a program makes a shared pipe non-blocking, the processes that hold the same end on other nodes do not find it so.
