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

**Open at 1c6d9aaa.** The flag was not shared between nodes, nor even between two programs that a script gave the same pipe.

**Mended,** and the two fixes above are deleted. No refusal would do: Node.js, `ssh` and `make` set the flag on pipes that other frames hold.
- Programs at a pipe's home now share one description, so the kernel keeps their flag and nothing is trapped. The agent uses that description too, with `RWF_NOWAIT`, or through a second opening before Linux 6.4.
- On a proxy, `F_GETFL`, `F_SETFL` and `FIONBIO` go to the home, and each answer that says to wait has the flag. A proxy that a program has opened anew lacks a mark, and keeps its own.
- The client keeps its channels' flags. Its gateway answers `F_GETFL`, since bash and Go ask as they start, and would otherwise wait for a stopped client.

To push the flag to every holder was rejected: each frame of Node.js would have sent two messages to every node of its shot.

A pipe that is made again after its home's death, and the streams of `vp attach`, are new ones. Each holder then goes by what it last set or saw, until one sets the flag again.
An opening that a program makes anew, as by `/dev/stdin`, has no home. So a process that shares one with another is not moved or placed, and `vp migrate` says why:
`blocking-mode-of-a-new-opening-is-shared-with-a-child`. To `vsh` such an opening is a duplicate, as those that it makes itself are.

**Tests.** `blocking-mode-is-shared-between-nodes` and `blocking-mode-decides-reads-on-every-node`. **Cost.** A round trip for those three calls on a proxy.
