# One connection for each pair of machines

**The problem.** On 40 machines of 25 nodes a Ctrl-C took 63 to 71 ms, and 46 with one node a machine. It sent about 9,000 packets between machines, and its wave crossed the network up to
three times: to a corner of [the grid](grid.md), to a relay, and to the node. There a crossing cost as much as 1,200 packets. When a machine fell silent, groups with nobody on it
waited for its corners and relays, 272 ms in all. A prototype of 30 lines, with no way round a silent gateway, took the Ctrl-C to 44 ms and the launch from 130 to 85.

## Options

1. *Hide the gateways in the daemon's transport,* as the prototype did. `Links` would not know the way that a packet took, and so could not try another.
2. *A process of its own on each machine.* It would need a lease, views and a restart of its own, and with one node a machine it would only add hops. Not built.
3. *Share the connections out among a machine's nodes.* The prototype took 49 ms that way, against 44.
4. **A gateway is a node, and the way is named in the packet.** `Links` could already go by one corner and fall back on the other. A way now has up to two nodes on it, and the same
   timers, probes and toll serve both. Nodes need not agree on who the gateways are.

The grid stays for more than 256 machines, where a connection for each pair costs too many handshakes. Below that, neither packets nor waves go through a third machine.
The limit is reasoned from the prototype, which gained 3 ms on 160 machines by dropping the grid. It was not tuned.

## What had to be added

- **A first hop in shared memory always looks well,** so a sender would have been patient for 10 s with a broken network behind it. A node that passes on a probe now says if TCP
  is not getting through to the next hop.
- **Each direction paid for a silent gateway separately.** A node now answers by the way that a probe and the pieces after it came.
- **A slow peer makes a sender doubt innocent gateways,** and pairs would drift onto second gateways for good. The doubt ends with an acknowledgement by the old way, or after 30 s.
- **Idle connections were closed after ten minutes,** so the Ctrl-C of a real shot, hours after its launch, would have begun with handshakes. Those between gateways are now kept.

## Measured

On machines made of namespaces, on one host that other work kept at a load of 50 to 90. So the counts hold, and the times only show large changes. The shot has 20,000 workers and no neighbours.
TCP segments include pure acknowledgements, and are medians of six shots.

| | Launch | Ctrl-C, up to the prompt | Ctrl-C, in 600 ms |
|---|---|---|---|
| 20 machines of 10 nodes, before | 25,000 | 10,500 | 21,400 |
| With gateways | 11,500 | 2,700 | 7,500 |
| 60 machines of one node, before | 14,500 | 8,200 | 13,100 |
| With no relays | 14,600 | 5,700 | 13,300 |

After 32 shots on the 200 nodes there were 3,104 connections before, and 495 after. Of those, 190 join gateways. We take most of the rest for listings, whose rows are enough to pay for a connection.
`tests/node/crossings_test.cc` holds a wave to one crossing each way.

| A fault at Ctrl-C | Groups with nobody there had reported after |
|---|---|
| One of 20 machines of 8 nodes is unplugged, before (5 trials) | 161 ms, and 171 at worst |
| With gateways | 27 ms, and 46 at worst |
| Only a gateway's daemon is paused (2 trials, 10 machines of 5) | 282 and 284 ms |

**The last row is the price.** The wave waits 120 ms for its relay, and then each pair waits 125 ms for the same node as its gateway. Nodes do not share their doubts until it is a suspect.
A gateway that is busy with its own shells also delays its neighbours by a turn. Neither was measured on real machines, nor was the gain in time.

## Buffers for bulk data

Nearly half of the daemons' time in a large move had been page faults: each layer's buffer went back to the kernel, and the next was faulted in again. Raising malloc's thresholds would cost idle memory,
and a pool in each layer would have to reach into every string that grows. So the daemon's own `new` keeps freed blocks of 32 KiB or more until the heartbeat after next.
Moving 512 MiB over TLS then took 1,800 to 4,000 faults in the daemons, against 6,300 to 16,400. It took 1.5 s, against 1.5 to 1.7 (three moves each), so **there is no gain in time to claim**: the copying of
a program's memory had by then moved to its agent, and most of the faults had gone with it.
