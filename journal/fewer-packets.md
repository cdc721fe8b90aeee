# Fewer crossings and packets among 1,000 machines

**The problem.** With each of 1,000 nodes a machine of its own, a Ctrl-C took 80 ms on 40 hosts, where the bare network takes 17. The launch took 170.

## Counting

We ran the real script, shell and ledger on 1,000 simulated machines, with 3 ms for a crossing and next to nothing for all else. A *packet* is one hop, and TCP's own acknowledgements are not counted.
`tests/client/shot_crossings_test.cc` holds the result. The program that printed each step is [a patch](paths/count-packets.patch).

| Crossings of a Ctrl-C | Before | Now |
|---|---|---|
| From the key to the client's node | 1 | 1 |
| The wave | 3: a corner, a relay, the node | 2 |
| Workers' exits | 2 | 1 |
| Leaders' exits | 2 | 1 |
| The last line, to the client and back | 2 | 2 |
| The status: a coordinator, etcd's follower, and back | 6 | 4 |
| The prompt | 1 | 1 |
| In all; with a node on the client's machine | 17; 13 | **12; 8** |
| After 25 moves, and with 50 under way | 19 | 13 |

A Ctrl-C sent 6,150 packets before the prompt, and **27,000 after it:** answers, claims, the wave's retirement and acknowledgements. Those are lazy, and left after 40 ms. So on a farm where Ctrl-C takes longer than that, they come before the prompt.

**The roofline.** The benchmark wants the shot on at least 500 nodes. Each must get the signal and report, which is 1,000 packets. A wave with no relays would save a crossing, and have one node write 500 times.
The last line could travel while the status is stored, but a status of 0 could then be stored for output that was lost. So 12 crossings is the least that keeps both the relays and the promises.

## What each change gains by itself

One launch and Ctrl-C each, with the same seed. A launch's packets include those of the next 600 ms. Every row has the lazy delay at 80 ms.

| | Ctrl-C: crossings | packets | Launch: crossings | packets | Nodes | Pairs of a parent's node and a child's |
|---|---|---|---|---|---|---|
| None | 17 | 6,149 | 20 | 33,000 | 913 | 2,369 |
| A wave's relays are in the sender's column | 16 | 6,117 | 20 | 33,000 | | |
| Ctrl-C connects its node to the coordinators | 15 | 6,141 | 20 | 33,000 | | |
| Parents' nodes connect to their children's | 15 | 3,631 | 20 | 37,100 | | |
| Children go in their parent's row and column | 17 | 4,209 | 20 | 24,000 | 925 | 2,367 |
| Runs as long as the launch's size allows | 17 | 4,436 | 21 | 25,300 | 823 | 1,532 |
| The same, with the first run at home | 17 | 3,828 | 21 | 21,500 | 758 | 1,253 |
| **All of these** | **12** | **2,286** | 21 | **17,700** | 736 | 1,245 |

With gateways, on 40 machines of 25 nodes, Ctrl-C went from 7,003 packets to 4,302, and the launch from 42,100 to 25,900. Those include hops within a machine.

- **The coordinators.** A handshake takes four crossings, and the status is ready after six. So nothing need be kept open, and a job that is never interrupted pays nothing.
- **Family connections** alone would cost about 2,200 handshakes a launch. With children in line they cost about 400, most of them between the first process and the leaders. They wait until a parent has placed nobody for 200 ms.
  The simulator charges nothing for a handshake, and two packets for asking for one.
- **The launch's size.** We had [built this before](cold-wakeups.md), and each leader heard only the sum so far. The tracker now waits until the counts stop. We did not try to guess the sum from the first few:
  if the largest groups came first, the guess would be five times too large, and the shot would not be spread.
- **Answers to last lines.** The client's node acknowledged each leader's line at once, which was 300 of its 676 packets. Nobody waits for those, so they are lazy now.
- **The lazy delay** is 150 ms on over 256 nodes. A wave goes round a relay that has not answered in 120, so the answers to a Ctrl-C's wave have a timer of their own, at 70.
  A listing waits for exits to be acknowledged, so it makes the nodes that it visits hurry. Acknowledgements by a corner no longer ride on lazy messages, which by itself added 8,500 packets after the prompt.

## On one machine

2262ee74 against 21a18ba8, alternately, on a quiet machine of 32 cores: `bench/main_job.py --nodes 1000 --trials 36`. These are the medians of each run, in ms, and every status was right.
The later commit has other changes too. [The times on 40 hosts](scattered-farm.md) are in their own file.

| | Launch | Ctrl-C | In mid-launch |
|---|---|---|---|
| Before | 69.2, 70.1, 68.7 | 21.8, 22.4, 22.3 | 35.5, 42.8, 42.3 |
| After | 65.7, 66.5, 66.8 | 20.9, 21.6, 21.7 | 31.1, 32.8, 30.2 |

## Not built

- **Leaders in the first process's row and column.** It would save three crossings of the launch. But five leaders would share a node, and more of the large groups' workers would be out of line.
- **A placement that counts as the tracker's confirmation,** where the source is the tracker. It would save four, but leaders need that round trip for the launch's size.
- **Fewer packets at the job's first node.** It still handles 4,300 in a launch, against 5,250: each batch of workers claims its group there, and sends its lines through it.

## What it costs

The launch has one more crossing, which is the tracker's wait for further counts.

The main job uses three quarters of the farm, where it used nine tenths. The fullest node has as many of its processes as before, 90 to 100. Workers that compute have a fifth fewer nodes until the balancer moves them; needs are not placed in this way.

## A shot that was not spread

On 4,000 nodes the benchmark failed within nine launches, since one node had 80 of the shot's processes and the limit was 77. Large families went in runs of 32 whatever the farm's size, and two or three met.
A parent that knows its launch to be small for the farm now keeps to runs of 7. In six launches the fullest node had 30 to 35, against 59 to 72.
