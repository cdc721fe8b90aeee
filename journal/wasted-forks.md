# Work that forks and threads did for nothing

**The problem.** [At home](cost-to-programs.md), `make` took 2.6 times as long as on Linux and a bash loop 3.1, against targets of 1.8. `xargs` took 4.4 times, and a thread's start 5.9.

**The outcome.** Three kinds of waste are gone. No stop of an ordinary fork, exec and wait is, and **both targets are missed.**

## Where the time goes

We traced the agent's own calls and profiled it, at f07d405f. A command of bash's has 10 ptrace stops, 13 questions and three round trips to the daemon, and the agent makes some 450 calls for it.
The agent ran for 1.3 s of a loop's 5.0, on a busy machine. Its profile is flat: 7% in opening files, mostly of `/proc`, 7% in the scheduler, and under 2% in any function outside the kernel.
Walking the binary's path and its loader's takes 52 of the calls, and is done again for each folder that `execvp` tries.

## What was changed

| Waste | Change | Count before | After |
|---|---|---|---|
| A child that ended during its parent's next fork had that fork undone and made again, lest the new child escape a group's signal | News of a child is its parent's alone, so a fork passes it. Two at once still undo it | 1,000 commands of `xargs -P4` used 1,145, 1,145 and 1,171 real PIDs | 1,064, 1,057 and 1,063 |
| A listener was lent to the screening thread after any 24 opens, however many other questions lay between. Each of those then went through two threads | A question counts against a loan before it as it does during it | 129 questions passed on in the bash loop | None |
| The agent stored a new thread's ID where the kernel had just stored the same, and had a worker do it | It does not | 72 stores for 61 threads | 11 for 53, all the shell's |

Each count is moved by its own change alone. **No change was timed by itself,** for want of a quiet machine.
These are ratios to Linux at home, from `bench/tax/run` on four cores of a busy one. The builds, at -O1, took turns for three rounds, and differ in a few other mends too.

| | Before | After all three |
|---|---|---|
| `xargs` | 2.60, 2.67, 3.34 | 2.41, none, 2.72 |
| A thread's start | 4.54, 4.33, 5.47 | 4.20, none, 3.38 |
| Bash loop | 2.51, 2.54, 2.86 | 2.73, none, 2.93 |
| `make` | 1.57, 1.58, 1.55 | 1.70, 1.65, 1.25 |

So the bash loop shows no gain, and the other gains are hardly beyond the noise. A busy machine slows Linux's side too, which flatters `make`.
One round met our limit of 40 s during the bash loop. We did not find out whether that was the load or a stall. In 246 more runs of a like loop, none took over 3 s.

## Not done

- **To ask about `execve`, and not trap it.** That saves one stop of ten, and one for each folder of the `PATH`. But three rare cases rewrite the call, and each would have to be wound back.
- **To let `epoll_wait` by until a proxy is added to an epoll.** The Python server's whole cost is 12,000 such questions. But an epoll that two processes share would need the added filter in both, and a wait that is missed hangs.
- **To step less for Node.js.** 200 of the 382 stops of its start were steps after it had made its stdout non-blocking.
- A start lists its program's descriptors four times, and `poll` and a threaded signal to oneself cost what they did.
