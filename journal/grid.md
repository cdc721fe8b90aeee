# A grid, so that a job meets no cold connection

Since [gateways](gateways.md), the grid is used only among more than 256 machines.

**The problem.** With `--transport tls`, as between real machines, the main job's launch took 520 ms against 83, and the worst of 40 Ctrl-Cs
226 ms against a median of 37. We guessed at handshakes, and counted TCP's connections in each phase of 20 shots (1,000 nodes on 16 cores of a
busy machine, beside 100,000 other processes).

| | Launch | Connections in it | Ctrl-C, median | Connections in it | The worst Ctrl-C | Connections in it |
|---|---|---|---|---|---|---|
| A connection for each pair | 855 ms | 3,064 | 112 ms | 88 | 362 ms | 642 |
| The grid, first version | 302 ms | 20 | 127 ms | 1 | 144 ms | 8 |

So the guess was right, and too small: the node where a shot enters can account for only 1,000 of those connections. No other Ctrl-C of the
first row took over 131 ms or made over 126 connections.

## Options

1. *Cheaper handshakes.* Dropping X25519 would give up forward secrecy, and keep the TCP connection and the round trips. Not built.
2. *Keep every connection.* 500,000 pairs at 14 KiB an end. Not built.
3. *One connection for each pair of machines.* It needs a gateway on each, whose failure would silence its neighbours. Not built.
4. **A grid of 32 by 32.** A packet for a stranger goes by a node that shares a row with one end and a column with the other. `Links` could relay already.
   A node needs 62 connections, which every job keeps open, and writes each once in a turn. A pair that sends about as much as a handshake costs
   (32 packets, an estimate that we did not tune) connects in the background. The rules are in [transport.md](../docs/internals/transport.md).

## The gain

`bench/main_job.py --nodes 1000 --transport tls --trials 30` at full size, on an idle 32-core machine: 17e1514 and 79fa86f alternately, three runs each. Times in ms.

| | Launch p50 | Ctrl-C p50 | Ctrl-C, worst | In mid-launch p50 | worst |
|---|---|---|---|---|---|
| Before | 534, 490, 495 | 37, 36, 33 | 230, 274, 187 | 190, 163, 173 | 232, 264, 279 |
| The grid | 125, 114, 115 | 34, 33, 34 | 38, 36, 39 | 86, 94, 83 | 112, 111, 101 |

The runs also took a third less CPU. [On fifty machines](real-machines.md#with-the-grid) the launch gained too, but Ctrl-C did not.

## What it costs

- **Packets.** A Ctrl-C sends 32,000 TCP segments, where it sent 19,000. With too few cores, as in the first table, its median is a tenth longer.
- **A lone signal.** On fifty machines with a round trip of 2 ms, a script signalled 100 processes on as many nodes, twice; three scripts for each build.
  The first time each `kill` took 11 to 15 ms, against 13 to 21 before. The second time it took 8 to 11, against 5 to 12: the old build had connected by then.
  A whole job that pipes one line between two random nodes took 84 ms against 61 (medians of 15). The grid was still mostly cold, and the network was changing.
  A pair that keeps talking connects: `small-signals` on one busy machine took 164 us a process against 146 (one run each).
- **Nothing that we could see with shared memory,** where no packet takes a corner. In three runs each on a busy machine, Ctrl-C took 30 to 37 ms before and 34 to 38 after; the launch 95 to 110 and 103 to 119.
- **A third node can delay a pair.** So what goes by a corner is acknowledged after 50 ms and probed after 125. We feared those early acknowledgements, but with
  the usual 250 ms a Ctrl-C took as long (129 ms against 127). A pair whose corners both seem well, yet pass nothing on, waits about 10 s.

With a node killed, paused or cut off at Ctrl-C (1,000 nodes, TLS, 6, 8 and 6 trials), no reachable worker ran at 500 ms, and the groups with nobody there had reported
within 77, 180 and 164 ms. `silent_origin.py --nodes 1000 --transport tls` took 0.69 s at worst. A campaign of 120 faults on 160 nodes with TLS broke no promise.
*Recovery may be slower, and we have not found why.* In seven kills for each build, the prompt came 0.1 s after the last node had the verdict, except for 0.25, 0.32 and 0.59 s before,
and 0.77 and 0.92 s with the grid.
Half of the simulator's random runs use a grid 2 or 3 wide.

## What failed: a cold start on a starved machine

In the first comparison, one run of three hung in each build. On 16 cores we caught it: 39 shots start at once on a cluster with no connections, each daemon gets 15 ms of CPU a second,
and healthy nodes are declared dead. The benchmark then waits for their workers.

Our first version probed a silent peer directly after 375 ms, and made 66,000 connections where the grid has 31,000. We took that for the cause, and kept probes to the corners
while TCP reaches them. That left 42,000 to 50,000, *and nodes died in all four runs.* So we logged every slow round of the loop. Rounds of 50 to 90 ms of CPU took 4 s, with no heartbeat.
Some polled the sockets 16 times, since they were always ready again; others ran processes. Both now stop after 50 ms by the clock.

**Not solved.** On 16 cores, one of the next three cold starts still lost a node, in a turn that sent to 999 nodes. We take that for a large family being placed all at once, which [has since been bounded](cold-wakeups.md).
On 32 cores the three runs above passed, as did the old build's, so we cannot say that it is rarer there.

A client's own handshake was left alone: it makes one, before its job starts.
