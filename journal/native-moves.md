# Moving a real program

**The problem.** A prototype had moved dash, bash, python3 and povray, but in one synchronous step that waited for the tracee some twenty times and held the
whole image in memory. Our daemon has one thread, which must send heartbeats, and its tracees are niced and may hang in a file server.

## Never waiting for a tracee

| Option | Trouble | |
|---|---|---|
| Block in `waitpid` | A starved or stuck program stalls the node, and gets it declared dead | Reasoned only |
| A tracer thread | Only the thread that attached may use ptrace, so every trapped call would cross threads twice | Reasoned only |
| A state machine | Some twenty states, for what is a straight line | Reasoned only |
| **Coroutines** | Their frames cannot be saved | Built |

No frame needs saving: a freeze drives each trapped call to its end or to a restart, and all that is left is a deadline or a count of bytes written. Whatever
may block, such as opening and comparing files, is done by the tracee itself, and so as its user.

## Memory

Pushing pages ahead of the image would make the destination buffer them, and clean up after a source that gave up. Instead the first MiB goes in the image,
and the destination pulls the rest, 1 MiB in flight, straight into the copy. The checks come first, so a refusal costs little.

On a shared 32-core machine:

| | Load | |
|---|---|---|
| A small program is frozen, as it sees it; 300 moves | 55 | median 6.4 ms, p99 39 ms |
| python3 with 1 GiB; 3 moves | 200 | 6.6 to 6.8 s each |
| `vp ps` during those, 938 times | 200 | median 22 ms, worst 82 ms |

A test program built with AddressSanitizer took some ten seconds a move, all in reading the page map of its shadow memory. Mappings with no page of their own are
skipped, but a sparse one is read whole; `PAGEMAP_SCAN` would mend that on Linux 6.7 and later.

The program is frozen for the whole copy. Copying ahead while it runs would need soft-dirty bits, and is not built.

## The freeze on a busy machine

Idle, the freeze was well inside its 20 ms. So the benchmark now also runs a spinning program on every core. By count, a move was some thirty
stops, and at each the daemon or the tracee could wait for the scheduler's next tick, 4 ms away. Three changes went in together:

- **Half as many stops.** Injected calls carry a pass that the filter lets by, a table's closing trap is turned into the `munmap` that used to follow it, and nothing is parked in between.
- **Short slices.** While a program is frozen, it and both daemons ask the scheduler for 0.1 ms, which lets them preempt when they wake. A local cluster's daemons are batch threads, which never do, and are not for that time.
- **The copy is niced last,** when it has been restored.

The commit before them, a99edf6, and 60a3a34 took turns on an otherwise idle 32-core virtual machine, with `bench/native/compare.py --nodes 20 --only move`.
Here is every run, in order. Each figure is the median and the p99 of 300 freezes, in ms.

| Commit | Idle | A hosted hog on every core | An outside hog on every core |
|---|---|---|---|
| a99edf6 | 5.3 / 8.2 | 12.3 / 133.3 | 11.7 / 124.1 |
| 60a3a34 | 5.0 / 6.2 | 9.1 / 28.7 | 6.7 / 17.8 |
| a99edf6 | 5.5 / 7.2 | 16.1 / 132.2 | 9.8 / 124.2 |
| 60a3a34 | 5.3 / 7.7 | 12.1 / 40.6 | 8.3 / 36.8 |
| a99edf6 | 5.7 / 8.0 | 15.3 / 140.2 | 13.7 / 124.2 |
| 60a3a34 | 5.2 / 7.1 | 8.2 / 29.2 | 6.7 / 15.5 |

On a busy machine the p99 fell to between an eighth and a third. The 20 ms holds when idle, and at the median when busy. **It is still missed at p99 when busy:** in all three
runs with hosted hogs, and in one of three with outside ones. In the worst new run, the virtual CPUs waited 15 s in all for their host, against 1 to 5 s in the others.
We did not time the three changes apart.

Starting the copy before the freeze would take the `fork` and the `exec` out of it. But its descriptors are set up before the `exec` and known only after the freeze, so
they would have to be injected. That is not built.

## Placement

A child is placed after its `execve` has succeeded where it was forked, and before its first instruction. The destination then does the exec again. That wastes
one exec, but errors such as ENOENT stay exact, a vfork's parent is released as usual, and a destination that lacks the program simply refuses. Trapping the
call beforehand would have had to imitate the kernel's checks.

## Is this descriptor shared?

A private file is reopened, and a private pipe goes along with its contents. A shared one must become a stream, and a mistake loses data. Linux does not
say how many hold a description, so we look through the job's other processes. The first version looked once, and would have missed a sibling that was between
`dup2` and `close`, which is just what a pipeline's stages are doing at that moment. It now looks until two looks agree.

## A call that a stopped client has not answered

A freeze drives each call to its end or to a restart, but a write to a stopped `vp run` can have neither: the client may yet print it. So the program could not
move, and held up a drain. A shell simply carries the request. A real program is wound back to just before the call, and the request goes along and is taken up when
the call traps again. The danger is a signal handler that runs in between and takes it up with a write of its own, so every signal is blocked for that one instruction.

The same reading showed that `select` on a stopped client's stdin ignored its timeout. A silent client now counts as not ready.

## A program that executes vsh

`make SHELL=vsh` could start nothing: that `vsh` was a cluster of its own, and a tracee cannot trace.

| Option | Trouble | |
|---|---|---|
| Emulate ptrace for it | Two layers of PIDs, and nothing inside could be seen or moved | Reasoned only |
| Let it start a job through the daemon | Another job, so no shared group, wait or Ctrl-C | Reasoned only |
| **Replace it with a managed shell at the end of its `execve`** | Its real descriptors must become streams, as in a move | Built |

A move's own checks decide whether that is allowed, or `setpriv --reuid nobody vsh` would be root again.

## Clocks

Sleeps carry their deadline, and are made again with what is left. A program's own monotonic clock gets a time namespace. With one daemon's clock set 100,000 s
ahead, Python's half-second sleep took 0.503 to 0.508 s across moves in both directions.

## Other people's tests

Under `vp run --place here`, beside plain Linux:

| CPython 3.11 | Pass on Linux | Hosted | The rest |
|---|---|---|---|
| test_signal | 51 | 50 | Skips itself without pidfds |
| test_subprocess | 296 | 294 | Two skip themselves without `/proc/PID` |
| test_posix | 133 | 132 | Skips itself without pidfds |
| test_wait4 | 2 | 2 | |

`test_stress_modifying_handlers`, which needs to win a race at least once, failed in one of three whole runs, at a load of 600, and in none of eight runs alone.

stress-ng's fork, kill, wait, zombie, session, daemon, sigchld, sigq, vfork and pthread stressors pass with `--verify`. At first, kill failed on
`kill(-1, 0)`, which we had denied, and fork on `capget`, whose PID hides in a structure. CPython found that PID 1 was "no such process" to `sched_getscheduler`.

All of this ran on one machine. With one daemon in a mount namespace of its own, a changed binary, a missing one and a changed open file were each refused by
name, and the programs ran on. The refusals for another CPU or kernel have not met a real case.
