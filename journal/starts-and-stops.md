# What it costs to start, fork and stop real programs on a farm

**The problem.** With real programs as workers, the main job's launch had become slower than at 2262ee74, and was to take half as long. So was its Ctrl-C.
`make` and a bash loop were to be within 1.8 times Linux, and SQLite took 10 to 19 times as long as there.

**The outcome.** SQLite is 3.5 times as fast. The launch is only back where it was. Ctrl-C and the bash loop gained nothing.

## The result

The stand-in for a farm is 16 namespace machines on 4 cores, with shots of 320 workers, of which 272 are real. Each figure is the median of 7 shots, in ms.
The builds took turns for three rounds, on a shared machine that grew busy during the third. 4871f0db was built with -O1, and the others with -O2.
It also has pumps, marks and the new placement, so the table does not show this page's changes alone.

| | Launch | Ctrl-C | Packets in a launch |
|---|---|---|---|
| The same programs from `posix_spawn`, and SIGKILL (five runs, on a busy machine) | 51 to 88 | 7 to 14 | |
| 2262ee74 | 134, 137, 130 | 14.7, 16.7, 15.6 | 980 to 1,140 |
| 5b4ec642, before | 192, 196, 231 | 17.2, 18.8, 18.4 | 1,460 to 1,560 |
| 4871f0db, after | 138, 138, 160 | 18.2, 19.1, 18.4 | 1,070 to 1,130 |

So half of 2262ee74's times is about what the kernel alone needs here. [On 40 hosts](scattered-farm.md) the launch did not gain either, but that was measured before first writes were gathered.

These are ratios to Linux from `bench/tax/run`, at home, in the same three rounds.

| | Before | After |
|---|---|---|
| SQLite | 9.7, 9.5, 9.6 | 2.7, 2.7, 2.7 |
| `make` | 1.5, 1.4, 1.5 | 1.5, 1.5, 1.6 |
| Bash loop | 2.3, 2.3, 2.3 | **2.5, 2.5, 2.9** |
| `fork`, `exec` and `wait` | 1.9, 1.8, 2.7 | 1.8, 1.7, 2.4 |
| `vp run true`, on another machine | 26, 27, 36 | 22, 22, 30 |
| New: `xargs -P` | 3.2, 3.2, 23 | 3.1, 3.0, 2.5 |
| New: an asyncio server | 2.7, 2.7, 2.4 | 2.3, 2.3, 2.5 |
| New: GNU parallel | 1.4, 1.4, 2.0 | 1.5, 1.5, 1.7 |
| New: Python's thread pools | 1.3, 1.3, 1.5 | 1.3, 1.3, 1.3 |
| New: zstd | 1.1, 1.0, 0.6 | 1.0, 1.0, 1.1 |

A ptrace stop wakes two idle processors, so these depend on the host. When it was busy, the same bash loop took 4 to 8 times as long as on Linux.
We did not find out how much of its loss is -O1's.

## A launch

At first it took 4.5 ms of processor time for each program, of which the program itself had 0.6. Each change's gain is from profiles and counts, since one alone is within the noise of a timing.

| Change | Gain by itself |
|---|---|
| A thread of the zygote loads each filter, and its children inherit it | 0.52 ms a program fell to 0.03 |
| The filter is assembled without libseccomp's compiler | 2.3 to 3.0 ms in each agent fell to 0.30 to 0.39. That is about a tenth of `vp run true` |
| First writes are gathered | With 816 programs, the client's node had 2,500 to 2,700 packets, and now has 630 to 720. Its daemon's time fell from 42 ms to 17 |
| `set_tid_address` is answered, and reaches the kernel only before a first thread | Two ptrace stops became one question |
| The start asks the daemon for no session, and walks its paths at once if it can | A round trip and a visit to a thread, for each program |
| The helper probes the limit on processes with no copy of its memory, and reads no table of mounts | Not separated |

Comparing machines was about 1.3 ms of the 4.5, mostly in surveys of `/etc` and the libraries' folder, which marks have since replaced.
What is left is 1.7 ms a program, and flat: the agent 0.66, the daemon 0.36, the program 0.34, the zygote 0.12 and the spawner 0.10.

**One listener.** Programs that inherit a filter share its listener, and so one screening thread. A program under `need` therefore still loads its own.
The zygote's calls must get by the filter, so they carry a pass. It was a constant at first, which let a `vsh` inside a job slip past the outer filter. Each agent now draws its own.

**Why not keep libseccomp's output?** Reasoned only. The filter depends on which descriptors a program holds, so the spawner cannot know it ahead.
It would have to compile what a user's agent asks for, as root and beside the fence, or pass on bytes that a user made. And it ends two seconds after its last agent.
For 200 random sets of traps and 47 million calls, the two compilers' filters differed only in the three rules that we had changed. They are equally long, where we had hoped for half.

**First writes.** Each "up" cost the client's node two or three round trips. Waiting for young siblings took off only about a quarter, since their bytes then left one by one.
Sending those together did the rest. The price is up to 100 ms on the first line of a program that starts among many silent ones.
We took that node for the limit on 40 hosts, but profiles there showed every host busy, half of it in agents.
Sparing a lone program's further question as well made its exit wait for a client that had just been stopped, so that question stays.

## A fork

A command of bash's takes about 27 stops and questions, of which 9 are `sigaction`. Its ptrace stops fell from 17 to 10:
four for the clone, two for the exec, one for the end, two for the wait and one for SIGCHLD. The daemon is asked three times, and not four.

| Tried | Verdict |
|---|---|
| Ask about `rt_sigreturn`, waits with `WNOHANG`, and polls with no signal mask | Kept. One `poll` fell from 22 µs to 12.5 |
| Read SIGCHLD from a signalfd, and keep four page maps and the binary's name | Kept. Not separated |
| Share a processor after one quick question, and not eight | Kept. Not separated |
| Ask about a blocking wait too, for 4 ms | Dropped. A longer child then costs four events, and not two |
| [Switch stacks without `swapcontext`](paths/own-stack-switch.patch) | Dropped. It saves a sixth of the agent's system calls, and 1% of its time |
| Ask about `ppoll` and its kin when they bring a mask | Wrong: a signal that the mask is to block withdraws the question |

Two mistakes are worth knowing. `swapcontext` keeps a signal mask for each stack, so SIGCHLD must be blocked before the first is made.
And a call that is caught ahead of the filter and then run is asked about again, which a signal can withdraw. That counted as a wait, and so gave `EINTR`, even from `rt_sigreturn`.
`signals-interrupt-no-call-that-never-waits` crashed until it was mended.

## SQLite

A transaction takes nine locks, and each stopped twice. While no mount caches, `F_SETLK` on a machine's own disk is now asked, and the screening thread answers it too.
Asking alone gave 5.5 times Linux, from 13.6. Eleven questions a transaction put the floor near today's 2.7. To trap no lock would lose the guard on WAL mode.
A machine with a caching mount gains nothing, since a lock there must be followed by a refresh.

## Not tried

- Agents and zygotes that start ahead. That saves no processor time, and about 3 ms of `vp run true`.
- One question about a command's file, where `vsh` asks four and throws an exception for each. That is about a tenth of a launch.
- Reporting a killed program's end before the kernel has freed it. Its locks and pipes would have to be free first.
- A spinning agent. It would take a core from frames.

Every gain from asking needs Linux 6.18. On Debian 12's kernel, a job whose clock needs a time namespace should also fall back on a filter for each program. That was not run there.
