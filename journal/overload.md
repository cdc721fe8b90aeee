# A slow farm must not make itself slower

## The problem

[A farm of 1,000 nodes on 40 hosts did not recover](scattered-farm.md#a-farm-that-did-not-recover) from an overload. `tests/faults/overloaded-farm.sh` does the same on one machine:
400 nodes that use TLS share two cores, ten shots of 6,700 workers get Ctrl-C together, and 24 nodes pause for 12 s. That is 200 nodes for each core, where the 40 hosts had 6.

At 5b4ec642 no shot had ended after 150 s, and `vp nodes` did not answer. The nodes had gone from 43,000 sockets to 260,000, and were still opening 1,500 connections a second.

## What grew

We suspected the probes for detours. They made the connections, but rationing them alone cured nothing, so we counted every message by name. These all treated slowness as a fault, and answered it with work.

| Work | How much | Now |
|---|---|---|
| Connections for direct probes and relays | Up to 11 for each silent peer every 2 s | A ration of 32, and one a second. None while the farm is slow. The first detours on the grid keep to its rows and columns |
| Probes | Two for each batch of messages | A ration for the node. Once many have been in vain, each waits twice the usual time for an acknowledgement |
| Pieces for a peer whose two corners are suspects | A connection each | They take such a detour |
| Checks of the data path | A new witness and 128 KiB for each node, up to twice a second | They back off to 16 s, or 2 s if TCP sees trouble |
| Searches of all nodes for a process | Each node with a child of a lost parent, again in every view: up to 35,000 messages a second | Such a child waits for the tracker. Other searches back off, and have a ration |
| A client's repeats of its Ctrl-C through other nodes | 786 for ten jobs, each flooding the farm | They back off: about 130 floods |
| Views for nodes that rejoin | 84 for 150 nodes | Joiners gather for longer the more views have not settled |
| Connections from a parent's node to its children's | 1,600 a second, however slow they were | 16 at a time, and none while the farm is slow. We saw no sign that these mattered |

A ration refills more slowly the longer it has been short, down to a thirty-second, until nobody has wanted it for 5 s. What found a loss or a process is given back, so real faults are still worked through at the speed of the answers.

## What each step gained

One run each, on a busy host, with every step including those above it. The first two rows after the old build paused whole columns of the grid, which is harsher.

| | Cores | Most sockets | All shots had ended after |
|---|--:|--:|---|
| 5b4ec642 | 1 and 2 | 254,000 and 261,000 | Not in 50 s, and not in 150 s |
| Rations of connections and probes | 1 | 124,000 | Not in 70 s |
| Patience that follows the farm; a ration of searches; checks at most every 2 s | 2 | 140,000 | Not in 60 s |
| No connections while slow; checks at 16 s; joiners gather | 2 | 82,000 | 85 s. Another run was stopped at 60 s |
| Searches and clients back off | 2 | 76,000 | 72 s |
| Half the ration of probes, and a deeper back-off | 2 | 60,000 | 32 s |
| ae5a9f34, whose launches also use fewer nodes, on a quieter host. Two runs | 2 | 37,000 at the end | 14 s, of which the pause is 12 |

`tests/link/overload_test.cc` has only the links: 144 nodes share a processor, and each writes once to all, which is 32 s of work. The old code had 15 million packets waiting after 3 minutes.
A ration of 512 probes that backed off to an eighth had 300,000, and was not catching up. With a thirty-second it took 225 s, and with 256 probes 120 s.

## Wrong guesses

- **A peer's acknowledgement first gave back what its probes had cost.** That bounds the probes in flight, but lets every slow batch have several. Now only a probe that finds a loss is given back.
- **One threshold for patience** made the ration hover there, with every second probe impatient. The state now lasts 5 s, and for as long as acknowledgements are slow.
- **Patience from the measured wait alone,** as TCP has, was rejected by reasoning. A node that had paused would then be slow to go round a silent corner.

## Four thousand nodes swamp etcd

The first `make faults-farm FARM=largest` (seed 296188819, on a machine that had other work) stopped answering after 70 s, and never recovered. One member of etcd was down, and the nodes had missed their coordinators for a moment.
Each then wrote [a plea](bugs/membership-3.md) every second, and looked for new coordinators every 3 s. A call that is slow goes to the next member too, on a new connection.
The nodes logged 4,200 failed calls a second, and etcd answered "too many requests". The coordinators need etcd to grant leases again, and their calls failed with the rest.

Now a sample of 128 pleads, and the nodes take turns to look. In the simulator, 600 nodes that are cut from their coordinators made 729 calls a second, and now make under 220. The number does not grow with the farm.

Two other ways were rejected by reasoning. Backing off after a failure acts only once etcd is swamped, and then makes pleas too rare to count. Pleading more slowly in a large farm would need a later verdict.

A second run, of 150 faults in 180 s, also shared the machine with compilers. etcd then used under half a core, but the farm was overloaded from its 80th second, and had settled no view when it was stopped 3 minutes after the last fault.
- About 200 clients took 6 cores, and the nodes more in turning them away. A client that was told to try again went straight to the next node: 8,000 calls a second, in a test. No view was made for 100 s, and views came again at about the time that we paused the clients. After 64 refusals a client now makes ten calls a second.
- Without the clients, the daemons still took every core. The coordinators logged their own views seconds after other nodes did, and healthy nodes were declared dead. The largest single cost, at 14%, was `Peers::is_blocked`, which scans all connections for each slow peer. It now scans only for a peer that has several.

## What is left

- A daemon that has just started knows neither the farm's size nor whether it has a seat, so it asks etcd without a pause. Thousands that start while etcd is down have not been tried.
- Healthy nodes are still declared dead at 200 for each core: 2 in the last run, and about 160 in the one before. The turnstile is for nodes that share memory, and these do not.
- Each tracker with a ghost musters all nodes, which is finite, but was most of the last 20 s.
- Where over a hundred of a node's peers stay silent, a way that heals is found only after a second or so for each peer ahead of it in line, unless that peer speaks first.
