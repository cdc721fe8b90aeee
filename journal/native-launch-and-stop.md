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

The last run waited a hundred times as long for its host, and bash slowed too. We believe that this explains it, but did not run it again, so the gain rests on one quiet run and on the processor times above.

**What is left.** The kernel compiles the seccomp filter afresh for each program, which is 8% of a launch. Inheriting it from the zygote would need a zygote for each kind of filter, and one listener for all its programs.
The agent's own work is a third of a launch, and much of that is paths under `/proc`.

A later run of the same kind, at c23a40f, was worse: launch 1,039 ms against bash's 1,080 (0.96), stop 248 against 296 (0.84), and for the `sleep`s 1.53 and 0.93. It waited 7.5 s for its host, and much had been added to each start
and each exit since. We did not separate the two.
