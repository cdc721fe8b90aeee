# How a real program reaches a stream on another node

**The problem.** A real program reads and writes kernel descriptors, but its pipe, file or terminal may have its home on any node, and be shared
with shells and programs on others. No byte may be lost, taken from the next reader, or overtaken by the exit or signal that follows it.

## Options

| Option | Trouble | |
|---|---|---|
| A real pipe, which the daemon keeps filled and drained | It reads ahead. In `read a; prog; read b` it takes the shell's next line, and it takes make's job tokens. What it has not yet drained needs a flush before every exit, kill and move, and a killed writer's bytes need somewhere to go | Reasoned only |
| The same, giving back what was not read | Too late for a reader that runs meanwhile, such as the child of a bash that holds the same stdin | Reasoned only |
| Trap only the descriptor numbers that are streams | `open("/dev/stdin")` and `dup` make new numbers, and a filter cannot be changed from outside | Reasoned only |
| **Trap every read and write, and make the call on the stream itself** | A toll on the program's other descriptors too | Built |

The first was the plan, until it turned out that the streams layer's calls are already shaped like system calls: they can be interrupted, and leave
nothing behind. With the last there is no buffer, so there is nothing to flush or carry in a move. The program holds a *proxy*, an empty real pipe or
pseudo-terminal, so the kernel still does dup, fork and close. A program that holds no proxy gets a filter without these traps.

A call that must wait is rewritten to `pause`, so that the kernel wakes it for signals and restarts it. `poll` stays the kernel's too: one byte put in the
proxy makes it readable, or not writable.

## The price

`bench/native/compare.py` and one-off runs, on a 32-core machine shared with compilers and other clusters, at a load of 55 to 100. The programs are
niced, so load hurts them more than it does plain Linux.

| | Linux | Hosted |
|---|---|---|
| Arithmetic, 0.5 s of it | 531 ms | 537 ms |
| A call that is not trapped | 0.10 µs | 0.16 µs |
| `read` of /dev/zero, trapped and let through | 0.17 µs | 13 µs |
| `write` to the client | 0.38 µs | 32 µs |
| vfork, exec, wait | 1.5 ms | 3.6 ms |
| `head -c 128M /dev/zero \| wc -c`, under bash on one node | 0.16 s | 1.0 s |
| The same through a pipe of vsh's | | 1.7 s |
| The same under bash, placed at random | | 4.6 s |

So a renderer pays nothing, and a filter that streams data pays six to thirty times. That is the weak point, and on an idle machine it proved far worse:
[What a trapped read costs](native-traps.md) has the sequel.

The last row began at 200 s for 1 GiB, at twice that load. A real pipe was served by a file thread, and 4 KiB at a time, since a pipe reopened through /proc
does not take `RWF_NOWAIT`. It also showed that placing the second stage of a pipeline is a mistake, so that now stays unless placement is random.

## What went wrong

- A moved bash lost its terminal at every exec. `TIOCGPTPEER` leaves `O_CLOEXEC` in the description's flags, so fdinfo reported every copy as close-on-exec.
- A poll that a stop had interrupted came back through `restart_syscall`, which is not trapped, so nobody would have watched the stream. Found by reading.
- Each process that left with a shared file made a stream of its own from it. That is right while the kernel holds the one offset, but a drain then reopened
  each elsewhere, and parent and child overwrote each other. Found by reading the drain; the test failed first. A description now has one home.
- A long write that a move had set aside knew how much of it the pipe had taken. If the move led back to the pipe's own node, the program got the real pipe, and the kernel wrote that part again.
  Found by reading; 1 MB writes at full speed then showed it within seconds. Such a program now keeps its proxy.
- g++ 12 compiled `co_await (a ? f() : g())` into a crash.

## A real program's own pipe

It is a kernel pipe, and stays the home for those who leave. At first each end that left was served like an open FIFO, with a home of its own, so nothing could put the pipe together
again, and it held up a drain. Now both ends have one home, which keeps each open while it has holders. When the job's last real program has left, those are all that there are, and the drain
empties the pipe into an ordinary one.
