# Real programs that read and write a great deal

**The problem.** A program that holds one stream of the cluster, be it only stderr, has all its reads and writes trapped, and so have its descendants. So `head -c 1G /dev/zero | wc -c` took 36 times
as long under a hosted bash as on Linux, though the pipe was the kernel's. A write to the client also waited for its answer, which made it 340 times as slow. [An earlier step](native-pipes.md) freed only a `vsh` pipeline's stdin and stdout.

## Traps on real descriptors

| Option | Trouble | |
|---|---|---|
| Trap only the numbers that are proxies | A pipeline's stages inherit bash's filter, so their 0 and 1 stay trapped: 3.4 times Linux in a prototype, with only 0. Any `open` may make another number, and inotify tells of that too late, since a proxy can hold a byte that is there to sway `poll` | Prototype, then reasoned |
| Start each stage afresh at its `exec`, with its own filter | A second start for every `$(...)`, and `head`'s reads of descriptor 3 stay trapped | Reasoned only |
| Move a busy program to its own node, with a new filter | Copies its memory, refuses whatever cannot move, and must be done again whenever it closes a file | Reasoned only |
| Patch the `syscall` instruction, as rr does | Threads may be inside the patch, and cancellation unwinds through it | Reasoned only |
| **Replace the first instruction of glibc's `read` and `write` by a jump to a routine that looks at the descriptor** | Only for one thread, and for code that we recognise | Built |

That instruction is seven bytes long, so nothing can be in the middle of it. The call itself is still made by glibc's code, so nothing unwinds through ours while it blocks. The *pass* that the filter honours is the upper half
of the descriptor's register, which the kernel ignores. The sixth argument, which injected calls use, would have stayed set in a signal handler's `writev`; any new descriptor clears the upper half. glibc's path for several threads
happens to clear it too.

The routine keeps no table. It asks the kernel each time, with one call for a pipe and two for anything else, so `dup2`, `close`, `fork` and moves need no bookkeeping. A proxy is known by holding exactly one page, and `F_SETPIPE_SZ`
on one is now answered without effect. A mode bit was the first idea, but `chmod /dev/stdout` would have cleared it, and output would have vanished. The one gap is between the look and the call: a handler may `dup2`, and a move turns a pipe
into a proxy. Both begin with a ptrace stop, so the agent takes the pass back at any stop inside that code.

## Writes to the client

| Option | Trouble | |
|---|---|---|
| A real pipe that the agent empties, with no trap | All the job's programs on a node must share it, or their order is lost. A writer that waits for a page holds the pipe's lock, which would stop the agent and the others' exits. stdout and stderr need two pipes, whose order nothing tells | Reasoned only |
| A buffer in the program, filled by the routine | The agent must empty it before anything that any program causes, through memory that may stall | Reasoned only |
| **Keep the trap, but let the agent answer, and put the bytes on its channel** | Some 20 µs a call remain | Built |

The channel is ordered, so there is no sweep to forget: whatever the agent says next comes after the bytes. They join [the shells' backlog](write-behind.md). The core runs no real program that has a debt, so the stand-in keeps
the debt, and hands it over only at an exit, a freeze or a stop. Each call waits for the debt as it was when the call began, or a neighbour that never stops writing would starve it.

Only the sixteenth write of a quick succession starts this. A renderer's line a second gains nothing by it, and so keeps the stronger promise.

## Results

`bench/native/compare.py --nodes 4 --only bulk` measures each beside plain Linux. These are its ratios on a 32-core machine that others kept at a load of 58 to 133. Hosted programs are niced, so load
hurts them more, and each time includes the start of `vp run`. No idle machine was measured, and the figures for "before" come from another run, at another load.

| Times Linux | Before | 256 MiB, one round | 256 MiB, median of three | 1 GiB, median of three | Aim |
|---|---|---|---|---|---|
| A pipeline under bash | 36 | 1.1 | 2.1 | 1.8 | 1.5 |
| The same with stdin on a terminal | | 2.4 | 2.2 | 2.6 | 4 |
| Between two nodes over TLS | 82 | 19 | 60 | 66 | 4 |
| To the client | 340 | 81 | 92 | | 10 |

A write of 4 KiB to the client takes about 40 µs at that load. In a profile of the agent nothing stood out but waking: the rest is the trap's many small calls. We did not find out why the third row varies so much.
With the debt set to nothing, the test of a silent client fails, and with the pass never taken back, so does the test of a pipeline under moves.

## What went wrong

- With the client stopped, a reader on another node saw the end of a pipe whose writer's output had not arrived. The writer had left its debt to its parent, a shell on the same node, and the pipe, now without real programs, followed
  its reader. The test of a silent client found it. A pipe now stays while its node has such a debt, unless that node is drained.
- An allowance of 192 KiB would have lasted a program that trickles for most of a minute, and kept SIGPIPE from it. Found by reading. The agent now asks at least every 10 ms.
- A pause was first counted from the start of the last write, so a distant client, where this matters most, would never have seen a succession. Found by reading.

## What followed

Pipes to other nodes and input were left for [the next step](conduits.md), which also built the real pipe that the second table rejects.
