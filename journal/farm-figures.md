# The main job on forty machines

One sitting, on 40 virtual machines of 4 cores (the client's has 8). Their network is tunnelled through their own cores, and a round trip takes 2.8 ms, so counts
carry over to a real farm and milliseconds do not. Every run is at full size, enters at a random node, and checks every status. Times are in ms.
The old and new builds ran in turn, but the old one only once for each shape, so these are not three alternating runs.

| 25 nodes a machine | Trials | Ctrl-C p50 / p99 / worst | Mid-launch p50 / worst | Launch p50 |
|---|---|---|---|---|
| The bare network in the job's shape, three times | 200, 300, 300 | 12.0 / 19.5, 10.7 / 19.0, 9.8 / 16.1 | | |
| cb58ec3 | 100 | 72.2 / 99.9 / 107 | 107 / 172 | 139 |
| 67cdc6d | 45 | 39.4 / - / 110 | 66 / 89 | 110 |
| **81ef473** | 300 | **40.0 / 66.8** / 85 | 57 / 105 (p99 92) | 109 |

| One node a machine | Trials | Ctrl-C p50 / p99 / worst | Mid-launch p50 / worst | Launch p50 |
|---|---|---|---|---|
| Erlang, twice | 50, 100 | 39.9 / - / 56, and 39.7 / 53.7 / 59 | | |
| cb58ec3 | 45 | 49.1 / - / 74 | 50 / 62 | 85 |
| 67cdc6d | 45 | 37.3 / - / 59 | 44 / 55 | 92 |
| **81ef473** | 300 | **39.0 / 61.0** / 78 | 50 / 67 (p99 65) | 97 | |

| Aim | Result |
|---|---|
| Ctrl-C within 3.5 times the network's p50, and 3 times its p99 | **Missed:** 4.1 and 4.1, against the reading just before the run. They were 6.7 and 5.3 |
| Mid-launch p99 within twice the steady one | Met: 1.4 |
| Launch at most 0.6 of what it was | **Missed:** 0.78 |
| One node a machine: p50 at or below Erlang's | Level: 39.0 against 39.7, on 40 machines; our p99 is the worse, and our launch is 14% slower than it was. 160 were not run |

Between 67cdc6d and 81ef473 the simulator's count fell by two crossings ([the commit](shorter-commit.md#counting)), and the median at 25 nodes a machine did not move.
On a real network the groups' lines arrive spread out, so the credit had probably grown by the time that the root needed it.

## Where the 40 ms go

From [traces](flight-recorder.md): 1.4 ms to the client's node, 4 until nearly every node has the signal, 5 more until half the groups have ended, **15 to 18 more until the last has**,
3 for the root's line, 6 for the commit, and 3 to the prompt. So the rest is the slowest machine, and not crossings.

`--trace-over 75` saved 15 of the 400 Ctrl-Cs, steady and in mid-launch, and we read the slowest three. None had a turn over 9 ms, and their commits took 5 to 11 ms.

- In the one of 91 ms, the job had ended 54 ms after its node heard of the key. The rest was spent outside the daemons, in the client or on its link, where the recorder does not reach.
- In those of 92 and 105 ms, packets to or from one machine took about 20 ms, and exits went on being sent until 80 or 90 ms. We did not find what they waited for.

Nothing like the old 198 ms or 1,010 ms came back, so **those two are still unexplained.** Fewer packets would help the slowest machine most: a Ctrl-C still sends 3,900 batches
between nodes, of which 1,800 are the wave and its answers. We did not try gathering exits by machine.

## Real programs as workers

Three machines had another kernel, and moves to them were rightly refused, so this ran on 37 (925 nodes), at d23b0dd, for 15 trials. Ctrl-C took 129 ms at the median and 139 at worst, and the launch 738.
bash took 39 and 244 ms for one machine's share. The aims were about 144 ms and 600, so the stop is within its aim, on too few trials for a p99, and the launch misses.

The first attempt failed its checks: a move that met a program in its grace was answered "try again", with no fault anywhere. It now waits, and finds the program gone.

A C program holding 2 GiB was moved twice between two machines before the run's time ran out. It was frozen for 89 and 9 ms, and the moves took 37 and 14 s. The plain copy beside them
was not recorded, so there is no ratio. We take the first move's length to be the virtual machine touching its memory for the first time, and did not check.

## Other scripts, and churn

Ratios to `shot.sh`, which launched in 96 ms and stopped in 37 with no other shots; 5 trials each. [The scripts](other-shapes.md) should be within 2, and **six of the twelve figures are not.**

| | flat | list | nested | chatty | fed | logged |
|---|---|---|---|---|---|---|
| Launch | **3.1** | **3.3** | 1.0 | 1.6 | **5.9** | **2.2** |
| Ctrl-C | 1.9 | **3.1** | 1.4 | **3.2** | 1.8 | 1.6 |

`fed` and `logged` were within twice on one machine. Both use pipes between nodes, whose calls still wait for a round trip each; we take that to be the cause, and did not trace it. [It was traced and mended later](other-shapes.md#on-40-machines).

Churn finished 123,000 processes a second with children at their parent's partners, and 71,000 at random nodes, as Erlang's go.

## The length of the lease

Four farms of 10 machines and 250 nodes ran side by side for four minutes, each with three spinning programs for every core, and shots of 5,000 launched and stopped without a pause.

| Lease, ms | 500 | 1,000 | 2,000 | 3,500 |
|---|---|---|---|---|
| Healthy nodes declared dead, in 16.7 node-hours | 0 | 0 | 0 | 0 |

So load alone does not need 3.5 s. But that is only 40 machine-minutes for each length, a stall strikes a machine and not a node, and a farm of 600 machines lives that long every four seconds.
This network has been seen to stall for 400 ms. A false death kills renders, and a long lease only delays a prompt, so **the default stays at 3.5 s.** The curve's foot has not been found.

## Mistakes

Ten minutes went to a `vp cluster down` that never returned. The highest node number had changed, and with it the bytes that etcd's members lock, so one build did not see another's
members, and then waited for ever for their guard to end. The bytes are now fixed. `down` still has no limit on that wait.
