# A shot that bash launches

A script in bash queued 500 real frames a second, and took 16 s to collect 20,000 after Ctrl-C. The targets were 2,000 a second, and 2 s. **Both are missed.**

Each `need prog &` is a real fork, nine questions, a real `execve` of `vsh`, a capture from `/proc`, a SIGKILL and a managed shell's start. One agent's thread serves all that.
A review had counted 840 system calls for it. We counted 588, or 840 if the script has once waited at a FIFO, since each of bash's looks along `PATH` is then a stop.

## The roofline is bash's own

bash searches its table of jobs from the start at each fork, and several times at each `wait`. A profile puts its time in that loop. With 20,000 frames, on crowded cores:

| bash's own processor time | Its code | The kernel |
|---|--:|--:|
| To queue them | 10.1 s | 13.7 s |
| To `wait` for each | 13.2 s | 2.1 s |

So on those cores no agent could let it queue more than 840 a second, or collect them in under 15 s. On quiet ones it took 0.57 to 0.72 ms for a fork, which allows 1,400 to 1,750.
With 1,000 frames, on the crowded ones, it takes 0.55 ms for a fork and 0.1 ms for a `wait`.
We had guessed that our PIDs collide in one of its hash tables, and they do not. Python has no such table. `vsh` and `need --each` have neither cost.

The agent's own floor is about 0.55 ms: seven stops at 30 µs, nine questions at 15, four messages and a capture.

## Where the agent's time went

The profile is flat. These are µs for each frame under `perf`, on crowded cores whose speed drifts by a fifth.

| | Before | After | Change |
|---|--:|--:|---|
| Capture of the settings | 184 | 101 | Namespaces are compared only after `unshare`, `setns` or such a `clone`. The agent's own settings are read once |
| Capture of the descriptors | 96 | 82 | `/dev/null` needs no question to the daemon |
| The fork | 216 | 147 | A stopped process's links and descriptors are read once. No look at the child's PID namespace |
| Following bash's signals | 147 | 134 | The last few `status` files stay open. The detour for `trap` is planned once for all forks, which also saves a thread's 100 |
| The walk of `execve`'s path | 131 | 0 | Only while [looks are unseen](unseen-looks.md), so not with NFS |
| Forgetting the real process | 71 | 54 | |
| All of the agent's thread | 2,217 | 1,636, before the walk went | |

What is left is mostly the kernel's: about 25 files in `/proc` for each child, at 15 µs each, and the waking of a sleeping thread at each stop.

## What it gained

`bench/launchers.py` on four cores of a quiet machine, by turns, with other rows running on other cores. The later build also has every other change since 9c80b441, so this is the gain of all together.

| | Frames | A second, at 9c80b441 | Now | Agent's µs each, then | Now | Ctrl-C, s, then | Now |
|---|--:|---|---|---|---|---|---|
| bash | 20,000 | 448, 385, 399 | 576, 504, 564 | 1,714, 1,902, 1,889 | 1,357, 1,491, 1,389 | 17.7, 22.9, 20.2 | 17.2, 21.3, 18.6 |
| bash | 2,000 | 439, 441, 410 | 610, 567, 552 | 1,783, 1,761, 1,868 | 1,321, 1,430, 1,456 | 1.05, 1.01, 1.09 | 0.88, 0.96, 1.03 |
| Python | 20,000 | 476, 437, 439 | 585, 512, 569 | 1,423, 1,543, 1,533 | 1,098, 1,219, 1,133 | 4.9, 5.7, 5.0 | 4.8, 5.6, 5.1 |
| xargs | 2,000 | 452, 420, 419 | 495, 493, 539 | 1,308, 1,385, 1,384 | 1,063, 1,069, 1,003 | 0.02 | 0.02 |
| make | 2,000 | 190, 154, 176 | 175, 162, 163 | 3,708, 4,379, 3,930 | 3,849, 4,051, 4,030 | 0.61, 0.78, 0.67 | 0.54, 0.66, 0.56 |

So bash gains a third, and the agent is still its limit. make gains nothing, and on crowded cores was a fifth slower than at 9c80b441. We have not found what eats its share of the gain.
Ctrl-C has not changed. Each `wait` is a stop and a question to the daemon, which is the 0.25 ms that Python pays.

## Not built

| Design | Why not |
|---|---|
| Recognise `need` at the trapped `execve` | It saves the agent one stop and three files, about 120 µs, and the capture stays. The real `execve` costs 500 µs, but on another core. We would have to imitate its errors, its closing of descriptors and its resetting of signals |
| Capture on another thread | About 250 µs less for the agent. A script that waits for each need would be slower, and bash's own time is the limit in a long shot |
| Skip the questions of `posix_spawn` | glibc 2.36 sets all 63 signals' actions in each child, which is half of what make costs. A filter cannot see the action, and one that ignores a signal must discard those that are queued |
| Trap `personality` and `chroot`, and read limits by `prlimit` | About 60 µs in all, which no run could show |

## POV-Ray's macros

POV-Ray opens a macro's file twice for each call, from two threads in turn. Away from its model, such a scene took 2.3 to 3.4 times as long as on Linux.
Each open cost 137 µs, of which the agent worked for 54. The rest went in waking idle processors. The borrowing thread shared an asker's processor only after eight questions in a row from one thread,
since askers that take turns would otherwise all be drawn onto one.

Now that thread is always woken on its asker's processor if it has been asleep. Its answer leaves the asker there, unless another question is waiting. So no asker is moved.

With 10,000 calls on crowded cores, six runs took 1.3 to 2.8 times as long as the Linux run beside them before, and 1.2 to 2.2 times after.
**On a quiet machine the gain is too small to be sure of.** With 20,000 calls, 9c80b441 took 1.90, 1.87 and 1.80 times as long, and this build 1.85, 1.79 and 1.66. `make`, `find`, `git status` and the textures stayed within their spread.

In those runs, far output to the client's file took 2.0 s in bulk, against 1.7 to 1.8 at 9c80b441, and 2.5 to 2.7 s in lines, against 2.2 to 2.4. The cause was not sought.
