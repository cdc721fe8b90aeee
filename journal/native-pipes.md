# Leaving a shell's pipe to the kernel

**The problem.** Real programs streamed through a pipe 30 to 80 times slower than on Linux. It is not the copying: bash's own pipe, whose bytes the daemon never touches, was as slow as one of `vsh`'s.
It is that one proxy, be it only stderr, has *every* read and write trapped. In a profile of that daemon the largest items were waking and being woken. So the only large gain is to have no trap.

## Options

| Option | Trouble | |
|---|---|---|
| Larger windows | `head` writes 4 KiB at a time, and each write is one trap however large the window | Reasoned only |
| Trap only the numbers that are proxies | Any `open` may make another, by `/dev/stderr` or a link to it. Looking at each costs two stops | Reasoned only |
| Start a real shell's pipeline stages afresh, with a filter of their own | A fork of the daemon for every `$(...)`, and what `exec` keeps must all be copied | Reasoned only |
| **Put the pipe in the kernel at its home, and trap all numbers but a real stdin and stdout** | A proxy must never come to those two | Built |

A number can change its meaning in only a few ways, and a filter can see them all: `close`, `close_range`, `dup2`, `dup3`, close-on-exec, and a `clone` that shares the table. Before any of those the program adds a
second filter, which traps everything again. So it does before a filter of its own, which might forbid ours. A `dup2` of something real needs none, so bash's pipelines run free if bash itself began on pipes.

The home keeps an end of the kernel's pipe open while that end has holders, and serves shells and other nodes through it. Nothing is written behind, so there is nothing to flush. A program that moves away becomes
a holder again, as with [a pipe of its own making](native-streams.md#a-real-programs-own-pipe). Until a real program reads the pipe, the home reads ahead, or a shell's `read` would cost a call for each byte.

**It needed a mend first.** With no trap, nothing kept a reader from seeing [an end of file before its signal](native-signals.md#an-end-of-file-that-overtook-its-signal). That was already so for bash's pipes.

## Results

`bench/native/compare.py --nodes 4 --only streams --rounds 1` on an otherwise idle 32-core virtual machine, f466ee0 and 0c4da00 in turn. Seconds: all three runs of each, and the median of Linux's six, which are bash's.

| | Linux | Before | After |
|---|---|---|---|
| `head -c 128M </dev/zero \| cat \| wc -c` | 0.15 | 7.22, 7.39, 8.05 | **0.13, 0.19, 0.19** |
| `head -c 128M /dev/zero \| wc -c`: its reads of descriptor 3 are still trapped | 0.11 | 3.42, 3.50, 3.62 | **1.01, 0.90, 1.09** |
| 200,000 lines of `seq` to `while read` | 1.21 | 0.27, 0.17, 0.26 | 0.14, 0.15, 0.14 |
| The second row under bash, whose stdout is the client | 0.10 | 3.99, 3.90, 4.15 | 3.81, 3.77, 4.12 |
| The same, placed at random | 0.12 | 6.99, 6.77, 9.07 | 7.19, 8.37, 7.66 |
| 128 MiB to the client | 0.03 | 7.89, 7.25, 7.80 | 7.85, 8.28, 7.99 |
| A `gzip` on every core, under bash | 0.71 | 0.96, 0.88, 0.91 | 1.03, 1.13, 0.94 |
| 200 pipelines of three short programs | 0.46 | 1.95, 2.01, 2.18 | **2.17, 2.21, 2.26** |
| The second row under a bash that began on a pipe and has said `echo >&2` | 0.10 | 3.84, 3.71, 4.25 | **5.62, 6.07, 6.20** |

The last two rows are the price. Most tools close stdout as they exit, and so add the second filter for nothing. And only a process's first filter can have a listener, so the second traps the slow way, with ptrace.
We kept the design because it makes the common pipeline 3 to 40 times faster, and a rarer one 1.6 times slower. The `gzip` row and the client's are also a little worse, though their programs get no direct descriptor; in
two of those runs the host kept the machine waiting longer, and [their traps are no more than before](faults-found.md#pipes-in-the-kernel), at least for `gzip`.

**Not gained:** anything between nodes or to the client, where each write still waits for its answer.

## Tests

`tests/native/test_pipes.py` has a pipeline that flows while its daemon is stopped, ten ways to put a proxy on stdout, and numbered bytes through holders that move while nodes are paused and cut off.
The simulator has no kernel pipes, so it covers none of this.
