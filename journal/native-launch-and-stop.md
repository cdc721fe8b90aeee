# Starting and stopping 10,000 real programs

**The problem.** A shot of 10,000 real workers on 200 nodes of one machine took about 0.9 of bash's time to launch and 0.8 to stop. The aims were 0.7 and 0.65.
Nobody had profiled the stop.

**How we looked.** `perf record -a` on the monotonic clock, cut into launches and stops by the benchmark's own times, for 4,000 workers (3,400 of them real) on 80 nodes.
That machine was busy with other work, so the figures are milliseconds of processor time for one shot, each the mean of four.

| | Launch, before | After | Stop, before | After |
|---|---|---|---|---|
| The program, from its `exec` on | 4,737 | 2,777 | 798 | 557 |
| The zygote, and its children before `exec` | 3,242 | 1,376 | | |
| The agent | 2,440 | 2,103 | 882 | 406 |
| The spawner | | | 208 | 15 |
| The daemon | 756 | 720 | 196 | 184 |
| All | 11,175 | 6,976 | 2,084 | 1,162 |

## The launch: no copy of the zygote

The zygote is small, but it is a mode of `vpd`, and so has the mappings of thirteen libraries. Copying them cost 950 ms, the faults that followed 680, binding symbols afresh in
every child 170, and dropping the copy at `exec` 1,280. That was more than a quarter of the launch.

| Option | Verdict |
|---|---|
| `vfork` | No: one `exec` that waits for a file server would stop every launch of the job on that node |
| A thread for each `vfork` | Reasoned only. Threads use up PIDs, and a child that is killed while it holds the allocator's lock stops the rest |
| A tiny program of its own as the zygote | Reasoned only. It still copies something, and is a second binary to install and keep in step |
| **Children share the zygote's memory, each on its own stack, and nobody waits** | Built. Making a child fell from 950 to 110 ms, the faults to 40, and nothing is left to drop |

The price is a discipline in `native/trace/child.cc`: a child allocates nothing and never touches `errno`, since it shares both with its siblings. So the zygote decodes the plan and
prepares every buffer, and the child makes raw system calls. The kernel says when a child's stack is free again, through the word that it clears for a thread that has ended.

## The stop: one look, and no stop

Each death took three readings of `/proc/PID/status`, two ptrace stops, a queued signal, at least two `kill`s and two `wait`s. The readings were a third of the agent's time, and most of the
rest was spent waiting for the kernel's lock on its list of tasks, which every ptrace request and every `wait` takes.

- **The agent need not wait for the stop.** Once a thread has been interrupted it may finish a system call, but runs no more of its program. So what `/proc` says after that is as good as after
  the stop: if the thread blocks the signal in that last call, the signal simply came first. A fatal signal is now an interruption, one reading and one `kill`.
- The first reading was only to spare a program that ignores the signal. The agent sees every `sigaction`, so it knows which signals cannot be ignored. A wrong guess would cost a hidden interruption, and never a wrong answer.
- **The zygote is the programs' parent, and ignores SIGCHLD.** The tracer's `wait` then frees the process, where the spawner used to wake and wait a second time. If the zygote dies, the spawner adopts them as before.
- We considered killing with no interruption when `/proc` shows a sleeper. It could wake, block the signal and be killed in the middle of what it meant to protect, so we did not.

An agent also read the status of every sleeping program four times a second, to see whether it was busy. It now reads the program's processor clock, and the status only if that has moved or the program was busy.

## The result

Each row is one run on a 32-core virtual machine with nothing else on it, with bash on the same machine just afterwards. The shot's figures are medians of five trials (three for bash), and the `sleep`s' are one trial. Times are in ms.

| | Launch | Bash's | Ratio | Stop | Bash's | Ratio | 10,000 `sleep`s: launch, ratio | Stop, ratio | Waited for the host, s |
|---|---|---|---|---|---|---|---|---|---|
| cb58ec3 | 1,078 | 1,089 | 0.99 | 278 | 306 | 0.91 | 1.79 | 0.99 | 2.7 |
| The changes above | 762 | 1,077 | 0.71 | 197 | 321 | 0.61 | 1.39 | 0.81 | 0.4 |
| With one ptrace stop fewer at each start | 1,418 | 1,389 | **1.02** | 293 | 481 | 0.61 | 1.46 | **1.26** | **38.7** |

The last run waited a hundred times as long for its host, and bash slowed too. The runs in the next section bear out that this explains it.

**What is left.** The kernel compiles the seccomp filter afresh for each program, which is 8% of a launch. Inheriting it from the zygote would need a zygote for each kind of filter, and one listener for all its programs.
The agent's own work is a third of a launch, and much of that is paths under `/proc`.

## A regression that was not there

A later run, at c23a40f, was worse: launch 0.96 of bash's time, stop 0.84, and 1.53 for the `sleep`s. It had waited 7.5 s for its host. But much had been added for real programs since 08e507e
(subreapers, pidfds, conduits, a thread for calls on pipes, more traps, hardening), and we guessed that some of it was on the path of every start and exit.

Counts said otherwise. With `perf` counting system calls while 400 `sleep`s were started and interrupted, the agent made 285 for each program before and 293 after, and the zygote and its child 37 both times.
In a profile of 1,000 workers on 20 nodes, the agent's share was the same, and only the loading of the longer seccomp filter had grown, from 6.7% to 8.2% of all samples.
So we removed nothing, and timed the two commits in turn on one machine. Times are in ms.

| | Launch | Bash's | Ratio | Stop | Bash's | Ratio | 10,000 `sleep`s: launch, ratio | Stop, ratio | Waited for the host, s |
|---|---|---|---|---|---|---|---|---|---|
| 08e507e | 1,015 | 1,355 | 0.75 | 240 | 388 | 0.62 | 1.24 | 1.04 | 18.1 |
| With the additions | 1,065 | 1,340 | 0.79 | 255 | 363 | 0.70 | 1.49 | 0.93 | 16.3 |
| 08e507e | 896 | 1,078 | 0.83 | 216 | 298 | 0.73 | 1.42 | 0.95 | 1.3 |
| With the additions | 874 | 1,179 | 0.74 | 218 | 317 | 0.69 | 1.36 | 0.99 | 1.5 |
| 08e507e | 868 | 1,067 | 0.81 | 209 | 268 | 0.78 | 1.39 | 0.95 | 0.7 |
| With the additions | 850 | 1,122 | 0.76 | 205 | 301 | 0.68 | 1.35 | 1.03 | 0.9 |

The two cannot be told apart. The single runs were both unusual: 0.71 and 0.61 were lucky, and 0.96 and 0.84 unlucky. The aims of 0.7, 0.65 and 1.35 are each missed by a little.
