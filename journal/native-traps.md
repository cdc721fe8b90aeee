# What a trapped read costs

**The problem.** A program that holds any stream of the cluster has every read and write trapped. On a loaded machine that had seemed to cost 13 µs. On an idle
one it costs many times more, and the profile showed no work to speak of: each trap wakes the daemon on one idle processor, and then the program on another.

## Options

| Option | Trouble | |
|---|---|---|
| Trap only the numbers that are streams | `open("/dev/stdout")` makes a new one, so every open would be trapped instead | Reasoned only |
| The daemon spins after each ptrace stop | Saves one wake-up of the two, and burns a core | Tried in a toy |
| User notification, always waking on the same processor (77a23fe) | In a toy it was the fastest by far. In the daemon it was not, and it dragged programs that compute onto the daemon's processor | Built, replaced |
| **The same, but sharing a processor only after eight quick calls in a row, and then waiting in `poll`** | The loop can be held up for 150 µs a turn | Built |

The middle two were run only on a shared machine, so they have no figures. The toy misled us. Its child preempted its parent and asked again, so the parent never slept. A niced program does not, and a daemon that is asleep in `epoll_wait`
is woken on an idle processor after all. Only `poll` on the listener itself passes on the kernel's "wake it here".

`bench/native/compare.py` on an otherwise idle 32-core virtual machine, a99edf6 and 0c639b5 in turn. The median and range of three runs each:

| | Linux | ptrace alone | With a listener |
|---|---|---|---|
| `getpid`, µs | 0.17 | 109 (102-114) | 34 (33-34) |
| `read` of /dev/zero, µs | 0.25 | 115 (110-120) | 37 (37-38) |
| `write` of a byte to the client, µs | 0.5 | 224 (215-226) | 225 (223-236) |
| `head -c 128M /dev/zero \| wc -c`, under bash on one node, s | 0.11 | 5.4 (5.4-5.4) | 3.9 (3.7-4.1) |
| The same through a pipe of vsh's | 0.11 | 6.1 (6.0-6.4) | 3.4 (3.2-3.7) |
| The same, placed at random | 0.10 | 9.3 (7.8-10.8) | 6.9 (6.9-7.5) |
| 128 MiB to the client | 0.03 | 8.8 (8.8-9.2) | 7.3 (7.3-8.2) |
| A `gzip` on every core | 0.72 | 1.11 (0.97-1.12) | 0.92 (0.85-0.96) |

So a call is three times cheaper, but a pipeline is still 30 to 80 times slower than on Linux, and output to the client 300 times: `head` writes 4 KiB at a time. A write to
another node or to the client waits for its answer, which wakes an idle processor each way. Only writing behind would mend that, and [that breaks the order of effects](stream-calls.md).
On one node, [a shell's pipe was later left to the kernel](native-pipes.md).

## What it cost in correctness

A notification is no ptrace stop, and each difference was a wrong answer in waiting.

- **A signal withdraws a question that has not been heard yet.** So `getpid`, or a write to a file, could give `EINTR`. Every signal still stops for us first, so we look
  at whether the call would have waited, and restart it if not. Without that, `tests/native/programs/ticking.c` failed within a dozen rounds.
- **Once heard, it feels no signal at all.** A call that has waited 2 ms is therefore wound back and trapped the old way. That is the mechanism which
  [lets a program move while its client is stopped](native-moves.md), used a second time.
- **Older kernels can drop an answer** that races with a signal, and the write is then made twice. We have not seen that, only read the patch that mends it. Before Linux 6.18 we use ptrace alone,
  and the tests run both ways.
- **A dying daemon closes its listeners before its tracees are killed,** so their reads fail with `ENOSYS` for a moment, and they act on it. Found by reading. The first
  sixteen tries did not show it; with forty programs waiting on a paused daemon, five of six did. The sentinel, which dies later, then held each listener too: none of six. [A keeper](faults-found.md#pipes-in-the-kernel) now does so for every descriptor.
  `vsh` alone has no sentinel, and so uses no listener.
