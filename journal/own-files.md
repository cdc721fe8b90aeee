# Giving a program its own log

**Problem.** A far frame's log was handed over after four writes, and exchanged under the running program. Its [number stayed watched](watched-numbers.md), so each line cost a question to the agent, and a renderer took 2.4 times as long as on Linux.
A program that has started with a far file also stops at every `fstat` and `stat`, for good. A frame that was a shell script, or that `vsh` ran in the foreground, never got its file.

## A frame's `>log`

| Design | Verdict |
|---|---|
| Exchange it later, and patch glibc | It served no threaded program |
| A pipe in its place | It tears appends, and cannot seek |
| Each start waits for the file, for a fixed time | A shared log never comes, so all its frames would wait |
| **The start waits for the home's answer** | Chosen |

The home cannot answer at once, since the copy that the frame has left there still holds the file. It waits until such copies have ended, for 100 ms at most. It remembers a file that it had to keep, so later frames lose one round trip.
A file that can be read is not fetched so: if the script removes it, NFS keeps it only for that machine. `vsh` now closes its own copy of a foreground frame's redirections.

Milliseconds for 40 frames on three machines, which shared four cores of a busy host. These are medians of three, and the new build was at -O1.

| | Before | Now | By |
|---|--:|--:|---|
| `need render >log$i &`, 2,000 lines each | 1,189 | 382 | Fetching before the start |
| With `>>` | 1,233 | 451 | The same |
| One line each | 329 | 303 | |
| One after another, 2,000 lines each | 38,570 | 2,443 | `vsh`'s close |
| Frames that are scripts, 500 `echo` each | 5,866 | 420 | Asking for shells too |
| With `>>` | 5,153 | 483 | The same |

Programs that are placed without `need` had the same trouble with `>>` alone: 40 of them took 4,383 ms under `vsh`, against 92 with `>`. They now take 90.
Under bash it was 4,783 against 150, and is now 698. Its child is started on the new node before the move commits, so the log can only be exchanged later.

Under `need --retry` the file stays, since `need` must count its bytes to take a lost attempt's back. That took 6,497 ms, against 119 with `--log`.

## The client's log

`vp run render >log` made each write a round trip to the client. For 100,000 lines that took 12.1 s, against 0.3 s through a pipe.

| Design | Verdict |
|---|---|
| The job opens the file by its path | It loses [the offset that the client shares](redirected-files.md) |
| The agent makes each write on a copy of the descriptor | Every line still costs a question |
| The client sends the descriptor through the daemon | To close it there may wait for a file server |
| **The agent takes it with `pidfd_getfd`, and lends it** | Chosen. Under Yama's `ptrace_scope` 1 that is refused, and the program keeps its proxy |

`make` gives its output `O_APPEND`, and appends need the client's permits. So the gateway holds that request until the loan is recalled, and each program exchanges the descriptor for a proxy at its next call. `vp attach`, a hang-up and a drain recall it too.

The first version lent any file to every program. With a stalled server, a trap's `rm` then hung after Ctrl-C, though it wrote nothing. So a file that may be on a server goes only to a program that writes 64 times in a second, and its number stays watched. Such a program stalls with the server, as on Linux.

A program on another machine still pays the round trip, since its writes must wait and the offset is in the client's kernel. So does any program if the file appends and is not on a server.

Ratios to Linux from `bench/tax/run`, as medians of 15 at -O1, on four cores of a shared host. Three minutes earlier, under more than twice the load, five runs gave the figures in brackets.

| | Home | Far | By |
|---|--:|--:|---|
| A renderer's `>log` | 1.03 (1.9) | 1.10 (1.4) | Pumps at home, and the early fetch far |
| A renderer's `>>log` | 1.07 (1.3) | 1.11 (1.5) | The same |
| Bulk to the client's file | 1.4 (2.0) | **16** (21) | The loan |
| Lines to the client's file | 1.9 (2.8) | **38** (55) | The loan |

| `vp run render`, 20,000 lines: ms, medians of three | Before | Now |
|---|--:|--:|
| `>log` on a local disk | 1,141 | 25 |
| `>>log` there | 1,142 | 1,191 |
| `>log` on the imitation of NFS | 2,217 | 360 |
| `>>log` there, which the job opens itself | 251 | 253 |

## `fstat`

A program with any far file stopped at each `fstat`, of any descriptor. We found that in a trace of [the guest's slowest case](real-nfs.md), whose frames have the client's file as stderr.
On a farm, `fstat` is now trapped only under watched numbers. A program that has been shown a guessed device number adds the old filter, which a case found missing. Its gain was not measured by itself.
