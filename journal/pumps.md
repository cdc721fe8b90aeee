# Pumps that are plugged when idle

**The problem.** A renderer with four threads that logs a line for each tile took 1.8 times Linux's time to a pipe, 2.5 on another machine, and 4.8 and 6.1 to a terminal. Each write was trapped. Only a program with one thread could
have a [conduit](conduits.md), and that by a patch in glibc's `write`. Bulk output went in messages of 4 KiB, and took 10 and 20 times Linux's time.

## Why the first pumps lost data

[They](paths/pumps.patch) were open from the program's start, so the kernel accepted a write before anybody had asked the stream's home. With the client's reader gone, `cat part && rm part` removed the part.
The patch tried to mend that afterwards, by turning the writer's status into SIGPIPE. No mend afterwards can work: a shell's `echo x && rm part` acts on the result of the call, and has no exit in between.
So the home must be asked while the write is under way, and something must tell the agent of a write that no filter traps.

## Options

| Option | Trouble | |
|---|---|---|
| Keep the trap, and answer it on the listener's thread | Some 8 µs a write, only from Linux 6.18, and bash's children keep a trapped number 1 | Reasoned only |
| Open pumps, with a standing promise from the home to tell of a close | A round trip at each program's start, and state at the client for each node, through every reconnection | Reasoned only |
| A pipe with no reader, and SIGPIPE as the trap | A thread that blocks signals gets `EPIPE` unseen | Reasoned only |
| Move a busy writer to its own node, with a new filter | Copies its memory, and refuses whatever cannot move | Reasoned only |
| **A full pipe with `O_ASYNC`** | A writer rings only once | Built |

A toy showed that `write` and `writev` signal the reader's owner before they sleep at a full pipe. `splice`, `sendfile` and `vmsplice` do not, but those are trapped anyway. Nor does a `read` of an empty pipe, so input cannot be done this way.

At the bell we could have found the writer, and trapped its call. That needs a look at every thread for each lone line, so the agent asks the home and pulls the plug instead. Only if the answer is no does it interrupt the holders.
Every rare matter then goes the old way: SIGPIPE, a full pipe, a silent client, `O_NONBLOCK`, `poll`, and flushes on NFS. No message between nodes is new.

## Results

Ratios to Linux from `bench/tax/run`, at home / on another machine, on four cores of a shared host. The builds ran one after the other, and the last two at `-O1`. The first two columns are medians of three, and the last of five.
Other changes came in between, and it is those that shortened a far Python's start in the last row.

| | 5b4ec642 | The first pumps that worked | 0b348205 and a little later | Target |
|---|--:|--:|--:|--:|
| A renderer, to a pipe | 1.81 / 2.48 | 1.06 / 1.08 | 1.08 / 1.04 | 1.2 |
| To a terminal | 4.79 / 6.10 | 1.15 / 1.19 | 1.09 / 1.06 | 1.2 |
| 100 MiB to the client's pipe | 9.8 / 19.7 | 2.41 / 4.12 | 2.50 / 4.03 | 4 |
| 5,000 lines to it | 4.95 / 21 | 1.94 / 6.80 | 1.77 / 2.64 | 4 |

A run a minute before the last gave 1.04 / 1.19, 1.08 / 1.16, 3.19 / 3.99 and 3.67 / 4.63. With compilers on the same cores, the far pipe once took 2.95 and far bulk 10. The host was growing busy during the first column's last two rows.
A terminal that was written behind but still trapped took 3.6 / 3.4, so nearly all of that gain is the pump's. The runs of 64 KiB were not timed by themselves.
In far bulk output the two daemons use 64% of the time, and the largest item there is `memmove`.

## What the patch in glibc had been doing

A filter cannot be taken away. So if bash has the client's pipe for its stdin, or a proxy of a file for its stdout, its children's real pipes under those numbers are trapped. Seconds under bash, as medians of three:

| | Linux | With the patch | Without | Now | By |
|---|--:|--:|--:|--:|---|
| `head -c 256M /dev/zero \| wc -c`, with stdin a pipe | 0.16 | 0.16 | 0.32 | 0.17 | The listener's own thread lets the call by |
| `seq 20000 \| while read`, the same | 0.07 | 0.32 | 1.61 | **0.66** | The same |
| The first, with stdout the client's file | 0.15 | 0.17 | 1.09 | **0.45** | The same |
| The first, after `echo >&2` to such a file | 0.15 | 0.19 | 1.93 | 0.15 | A brief redirection is stepped, and adds no filter |

Two rows are still slower than with the patch. Before Linux 6.18 there is no listener, and the first three should be slower than in the column "Without"; that was not measured.
A cure would leave stdin unwatched, and find a sleeping reader by looks in `/proc`. Each first read would then be late, and a busy reader would get the slower kind of trap. It was not built.

## What went wrong

- **A megabyte ahead.** The first answer allowed 1 MiB. One write of that size to `head -c 100000` then returned whole, where Linux cuts it short, and a test said so. A flow now begins with a pipe of 32 KiB and steps of 64 KiB.
- **A lone second line.** A pump stayed open for 10 ms after any write, so a line written just after the client had been stopped was accepted, and its writer's SIGTERM waited for the client. Until a pump has been busy, it is now plugged after 0.5 ms.
- **The lost bell** was foreseen, and the model refutes a design without the look in `/proc`. It showed in the very first trace of a bulk writer on a busy machine.
- The benchmark's terminal got no pump at first, since its stderr is a pipe, and a program had either kind but not both.
- **Torn lines on a terminal.** With two nodes flooding one, 2 or 3 lines in each run of 3,000 to 17,000 were mixed. A full pseudo-terminal had taken a part of a write, the pump was halted, and the rest went by a trap.
  We had thought that too rare to matter, until we measured it. The part is now dropped, once it has been compared with the writer's memory, and the write is made again.
- **One hang.** Under moves and drains on a saturated host, a Python program that talks with three `cat`s through pipes had not ended after 100 s. Nothing was kept of its state.
  About 500 more runs of it under the same faults, a quarter of them on the same code, all ended. [Its cause](bugs/streams-970.md) was not in the pumps.
