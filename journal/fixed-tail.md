# What every job pays: the commit, and vp's start and exit

**The problem.** Ctrl-C of `vp run -c 'sleep 100'`, one process, took about 5 ms, and the main job pays the same after its last worker has gone. In a trace of the
scheduler (`perf record -e sched:sched_switch`), 3.3 of 5.0 ms were the commit of the job's status, which [must come before the prompt](job-status.md). Of those, about 1.7 ms
were etcd's JSON gateway, which makes a second call, by gRPC, to its own process, and 0.6 ms the hop through a follower. Another 0.8 ms was the exit of `vp`.

## The result

`51dcdc0` against `5a9e3f2`, alternately, on an otherwise idle 32-core machine. Milliseconds, one figure for each run.

| `bench/small_job.py`, 300 trials | Before, p50 | After, p50 | Before, p99 | After, p99 |
|---|---|---|---|---|
| Ctrl-C | 4.63, 4.14, 5.02 | 3.34, 3.40, 3.29 | 8.38, 7.33, 8.35 | 5.34, 5.42, 5.71 |
| `vp run`, to the first line | 7.84, 7.46, 9.12 | 5.31, 5.31, 5.07 | 11.1, 10.7, 11.6 | 7.0, 7.3, 6.8 |
| `vp run -c true` | 11.0, 10.6, 12.9 | 7.7, 7.5, 7.5 | 14.9, 15.2, 15.8 | 9.8, 10.7, 10.6 |
| `vp kill -0` | 5.56, 5.59, 6.56 | 3.69, 3.68, 3.57 | 8.0, 8.5, 9.0 | 5.4, 5.8, 5.1 |

The main job at full size, 30 trials a run, stopped in 22.3, 24.0 and 22.0 ms before, and in 21.2, 21.9 and 24.0 ms after (p50). **That is no proof of a gain:**
a millisecond is less than the runs differ by. In the last of them the machine's host kept its processors waiting for 7.5 s, against 0.3 to 3.3 s in the others.

## The commit

The daemons now speak gRPC themselves: nghttp2 for the framing and protozero for seven calls' messages, in the daemon's one thread. We did not build it on grpc++, which
brings its own threads to each of 1,000 daemons. The gateway's client is last in `51dcdc0`, and our members no longer run a gateway.

A daemon that has written keeps its connection, and keeps it to etcd's leader. Every answer names the raft term. When a commit shows a new one, the daemon
asks all members for their status, after it has passed the answer on. So nothing polls, and a change of leader costs a commit or two through a follower. A wrong belief costs only time,
since a call that hangs still goes to the next member. The first plan had the ledger say when it has running jobs. "Has written" needs no such interface, and only coordinators write.
Over 30,000 commits, a client's memory did not grow after the first 10,000.

On the shared machine, with trials interleaved, this part alone took Ctrl-C from 5.93 to 4.49 ms. We had hoped for the trace's 2.3 ms, but that was one trial, under a tracer.

**No setting of etcd helped,** so none was changed. Ctrl-C, p50 / p99:

| | | The default, `GOMAXPROCS=4` | Machine |
|---|---|---|---|
| `GOGC=400` | 3.25 to 3.36 / 5.2 to 5.5 | 3.29 to 3.40 / 5.3 to 5.7 | Idle, 3 runs of 300 |
| `GOMAXPROCS=2` | 3.06 to 3.89 / 5.1 to 6.5 | the same | The same |
| `GOMAXPROCS=1` | 4.83 / 7.2 | 4.49 / 7.6 | Shared, 150 interleaved |
| The backend commits every 2 s, not 0.1 s | 3.20 / 7.6 | 3.18 / 7.5 | Shared, 600 interleaved |

We had expected the last to show in the tail, since the backend's sync can collide with the log's.

## The start and exit of vp

`vp` loaded 18 shared libraries. We linked the same objects in seven ways, each row adding to the one above, and timed `vp --version`: medians of 300, interleaved, on the shared machine.

| Linked in | To its output, µs | From there to `waitpid` |
|---|---|---|
| Nothing | 5,269 | 468 |
| libstdc++, Abseil and fmt | 3,635 | 360 |
| **libedit and ncurses: kept** | 2,907 | 272 |
| OpenSSL | 2,150 | 216 |
| The same, with packed relocations and unused sections dropped | 2,120 | 196 |
| The same, at a fixed address instead | 1,586 | 161 |
| The C library | 1,474 | 163 |
| For comparison, `/bin/true` | 1,381 | 102 |

Below the bold row, each step gives up some security: OpenSSL's and the C library's updates would not reach `vp`, or its addresses would be known. That is 1.4 ms of each start that we leave,
and 0.1 ms of a Ctrl-C. Abseil is linked into the daemon too.

`main` now leaves by `_Exit`. Leaving earlier, with no destructor run and nothing closed, gained nothing (3.16 against 3.18 ms, 600 interleaved trials): the kernel
closes the same descriptors before it wakes the parent. So the destructors stay.

## A hop that stays

After the commit, the first coordinator tells the other two, and the client's node waits for a majority: 0.1 and 0.3 ms more, in two traces, than if it took the first one's word. But a later question
is answered by any majority, which could then call a job running whose end had already been reported.
