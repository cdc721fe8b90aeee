# What a real frame costs

## The problem

A review timed tiny real frames under `need` beside other schedulers, with 16 nodes of 4 slots on four cores. A frame cost a farm 5 ms of processor time and 30 messages. So 9c80b441 finished 0.6 as many a second as Dask.
The targets were 1.5 times Dask's rate, `--log` for a fifth more, and 8,500 starts a second through one matcher. **The first two are missed.** `bench/frames.py` is the review's script, without its slower peers.

| The review's figures, three runs each | Frames a second | Processor ms each |
|---|--:|--:|
| A loop of `posix_spawn` | 4,462 to 5,880 | 0.7 to 0.9 |
| `xargs -P 64` | 1,682 to 2,200 | 0.9 to 1.2 |
| Dask | 1,258 to 1,663 | 2.1 to 2.7 |
| Work Queue | 841 to 1,051 | 2.2 to 3.0 |
| Slurm | 54 to 69 | 32 to 40 |
| 9c80b441, as a farm | 679 to 859 | 4.6 to 5.9 |

Its roofline was 1.3 ms: the program, seven messages, one question for each of four paths, and about twelve context switches. That is about twice Dask's rate.

## The result

A quiet virtual machine with 32 AMD EPYC cores, the two builds in turn. Each cell has three runs, and the floor and Dask six. The new build also has other changes of that day, among them fewer readings of `/proc`.

| | 9c80b441 | 25d554e0 |
|---|--:|--:|
| Frames a second on four cores. Dask: 1,519 to 1,714. The floor: 4,918 to 5,738 | 994, 1,030, 977 | 1,249, 1,292, 1,271 |
| Processor ms each. Dask: 2.1 to 2.3. The floor: 0.7 | 4.0, 3.9, 4.1 | 3.2, 3.1, 3.1 |
| With `--log`, a second | 598, 565, 528 | 831, 855, 839 |
| and ms each | 6.5, 6.8, 7.4 | 4.7, 4.6, 4.6 |
| From one script on 32 cores, a second | 3,909, 4,321, 3,861 | 5,030, 5,108, 4,207 |
| Starts a second through one matcher, of shell functions from four scripts on 32 cores | 17,706, 17,760, 16,802 | 20,062, 20,958, 18,901 |

So we have 0.83 of Dask's rate, and `--log` costs half again. The matcher had met its target already. 8,500 *real* frames a second would take 33 such cores and two scripts, and was not run: one script's node spends 160 µs on each.

## What each change gains

These are from profiles and counts on three crowded cores, where a frame took 6 ms. Timings there drifted by a fifth, so the small changes are known only by what they remove.

| Change | Gain for each frame |
|---|---|
| Frames take turns with up to 16 filters that are loaded already. None that run together share a listener, since one thread would then screen all their paths | `seccomp` fell from 539 µs to 32 |
| An agent keeps its list of mounts until that changes | With `--log`, 630 µs of the agents' 4,580, in one pair of runs |
| To learn whether a log's folder is empty, one block of names is read, and not 32 KiB | With `--log`, `getdents` took 775 µs before. Not profiled afterwards |
| A frame is first metered after 100 ms, and not 20 | About 50 calls, for a frame that ends between the two |
| A need that has been granted room is sent with no proposal. The model covers that, and the destination may still refuse the image | Two messages and one round trip |
| The agent answers a shell's look at the machine's own disk without a thread | Three hand-offs to a thread. No gain could be timed: 4.1 to 4.5 ms with it, and 3.5 to 4.5 without |
| The agent opens its own root as `/`, and lists no descriptors for files that a frame cannot have | Eight lookups in `/proc`, and one listing |

Together, the calls of all processes fell from 615 a frame to 548, and their context switches from 46 to 37.

## Where the rest goes

| Of 3.1 ms | ms | |
|---|--:|---|
| The agent | 1.2 | Five or six questions from the program's loader and its own calls, four from the shell about the command, two proxies, and the start |
| The daemons | 0.9 | About 28 messages, in nine batches. A need whose command is a shell function costs 0.5 ms in all |
| The program and its `execve` | 0.9 | |
| The zygote and etcd | 0.1 | |

We had guessed that the review's five costs would each be a few hot functions. Only the filter was. The rest of the profile is flat, with none of our functions above 1%: some fifty processes take turns on the cores, and each wakes with cold caches.
So only fewer wake-ups will help. To reach 1.5 ms, all of these are needed, and none was built:

| Design | Would save, by estimate | Why not yet |
|---|--:|---|
| One question about a command, in place of `stat`, `access`, its header and the folder | 0.3 ms | It is a new call on every file system, the simulator's too |
| Send the image with the commit, as for a newborn, and let the grant do for the claims | 0.3 ms | A refused image would then kill the need. It needs a way back, and a model |
| Tell the coordinators of starts and ends in batches | 0.2 ms | It gains only where one node starts dozens of frames a second. On a large farm each starts two, and `vp frames` would lag for nothing |
| Ask nothing about a loader's paths | 0.4 ms | Those questions are how machines are [compared](unlike-machines.md) |
| One proxy for a frame's stdout and stderr, or none until it writes | 0.1 ms | |

A log adds five questions to the agent, a claim at a coordinator, and here a comparison with the model, since the benchmark's folder counts as each machine's own disk. On a file server that last is made once.
To come within a fifth, a need would have to open, name and locate its log in one question, with the claim riding on its grant.

For frames of 30 s, all of this is 0.01% of the work.
