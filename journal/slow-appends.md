# Why a far append took 25 ms

**Problem.** Most [promise checks](promise-runs.md) on separate machines had a `log` job that was late, and never stuck. It appends 4,000 lines one at a time, while it is moved about.
In the record of seed 1310106 a line took under 1 ms beside the file's home, and 20 to 100 ms elsewhere. On an idle farm it takes under 1 ms there too. So the time went in waiting for processors, of which the check leaves none idle.

An append from a third node needed 18 wake-ups, of which 9 were daemons':

| Step | Wake-ups | Now |
|---|--:|--:|
| The request and its answer | 2 | 2 |
| The home measures the file, on a thread of the job's agent | 4 | 0 |
| It tells the deputy that the append may begin | 2 | 2 |
| The write | 4 | 4 |
| It measures the file again | 4 | 0 |
| The deputy gets the record | 2 | 2 |

## The scheduler

We first blamed those steps. But most of the time was the daemons' policy. `vp cluster up` ran them under `SCHED_BATCH`, which had [helped 1,000 nodes on one machine](one-machine.md#the-kernels-scheduler).
A batch process takes nobody's processor when it is woken, so each message waited for a time slice to end. That slowed every round trip, and so the late `sums`, `readers` and `habits` jobs too. Daemons that systemd starts never had that policy.

To find where it begins to pay, one cluster of each size was switched back and forth with `chrt`. These are the main job's medians in ms, with 100 workers for each node, on four cores of a busy host.

| Nodes | Launch, batch | ordinary | Ctrl-C, batch | ordinary |
|--:|---|---|---|---|
| 4 | 27, 26, 19 | 20, 22, 19 | 11.7, 11.8, 12.1 | 9.2, 8.9, 7.9 |
| 8 | 35, 37, 36 | 32, 30, 42 | 16.4, 16.4, 18.4 | 14.1, 12.7, 17.2 |
| 16 | 50, 50, 50 | 52, 49, 52 | 25, 24, 27 | 25, 26, 24 |
| 32 | 96 | 87 | 36 | 36 |
| 64 | 125, 108 | 135, 111 | 51, 43 | 52, 39 |
| 256 | 543, 566 | 707, 559 | 180, 181 | 227, 173 |

It does harm up to 8 nodes, and the first sign of a gain is at 64, though within the noise. So it is kept for 64 or more. A farm of 25 nodes to a host, as in [our figures](farm-figures.md), no longer has it.

## The steps

| Option | Verdict |
|---|---|
| **The write measures the file, in the same call to the agent** | Built |
| **An append is announced with the last size, if that is under 100 ms old** | Built. The agent still asks the server for the size just before it writes, since another machine may have emptied the log. If the home dies, a line may now be in doubt because of another writer's equal line of those 100 ms |
| Announce a busy writer's next append with the record of its last | It would save two more wake-ups. But a busy writer's line would then be in doubt whenever the home died beside an equal one. Reasoned only |
| Announce the append while it is being made | The announcement could die with the home, and the line would be doubled |

## Times

Milliseconds for a shell's append from a third machine, at -O1 on four cores of a busy host. Eight loops kept those cores busy.

| | Batch | Ordinary |
|---|---|---|
| A mount with no cache | 12.9, 10.9, 7.3 | 1.2, 1.3, 1.1 |
| The imitation of NFS | 15.1, 2.6, 16.5 | 6.9, 5.9, 1.7 |

Both columns have the old steps. The new ones were counted, and not timed: 200 appends made 606 calls on files in the simulator, and now make under 250.
