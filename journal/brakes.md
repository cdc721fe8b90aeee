# A late node is sent less, and is not taken for dead

## The problem

With no fault, 160 shots on 1,000 nodes and 40 hosts brought 2,479 verdicts on healthy nodes, and the farm was still down three minutes after its clients had gone. Each host had 25 nodes that called themselves machines, the coordinators' hosts too.
On one machine, Ctrl-C of eight shots behind an uplink of 20 Mbit/s had not returned after 45 s. [Earlier rations](overload.md) bounded what each node sends. Nothing bounded what one slow machine receives from a thousand, nor how many verdicts silence may bring.

The rules are now in [membership.md](../docs/internals/membership.md#brakes) and [queues.md](../docs/internals/queues.md).

## Five brakes

`tests/membership/overload_test.cc` runs 96 nodes on a simulated clock, with three seeds for each story. [The patch](paths/other-brakes.patch) has the first four brakes. A dash is a failed test.

| | None | Self-doubt: 7 s unless calm | No vote unless calm | That, but an eighth is free | Built |
|---|:-:|:-:|:-:|:-:|:-:|
| 70 nodes are 3.2 s late for a minute, and live | - | - | ok | - | ok |
| The coordinators' links are full for a minute, and nobody dies | - | - | ok | - | ok |
| A machine stalls for 5.5 s on a busy farm, and lives | - | ok | ok | - | ok |
| A third stalls for 20 s on a busy farm, and lives | - | - | ok | ok | ok |
| An eighth crashes among late nodes, and only it goes, in 9 s | - | - | - | - | ok |
| Half crashes: 5 s if calm, and 32 s if not | ok | ok | - | - | ok |
| 40 prompt nodes crash beside 20 slow ones, and go in 9 s | ok | ok | - | - | ok |
| A hung node on a busy farm goes in 5 s | ok | - | - | ok | ok |
| A quarter that stays late goes in the end | ok | ok | - | - | ok |

Self-doubt alone only kills 3 s later. Calm alone never reports a crash under load. What none of the three does is to tell a node that is *heard* from one that is not, and that mattered most.

A budget for each minute, kept in the charter, was rejected by reasoning. A second crash within the minute would be late, and a node that is wholly silent for 7 s cannot be told from a crashed one, however many came before it.

A brake only puts a vote off, and `models/lease.pml` already lets a coordinator never vote. So no model was changed.

## On 40 hosts

One machine has no network whose queues all of a host's nodes share, and cannot hold 320 shots. So the questions, written first, were:

1. With 25 scattered nodes on each host, the coordinators' too, do 160 and 320 shots that start and stop together cost a node or a status?
2. Is a host that is killed amid the 160 reported within 10 s?
3. Do cuts of an eighth and of nearly half still cost only those nodes?

There were three sittings, each on other virtual hosts of 4 cores, whose network is a tunnel that uses their own cores. Their speeds vary twofold. Each shot has 20,000 workers.

| Sitting | Build | Shots | Nodes lost | Right statuses | Slowest Ctrl-C |
|---|---|--:|---|---|---|
| 1 | Brakes, small probes, one connection to etcd | 160 | 50, on two slow hosts. All were back in 7 s | 5 | 13 s |
| 1 | And a node that hears late gets 20 s | 160 | The same 50 | 0 | 12 s |
| 2 | And late nodes are spared probes and complaints | 160, three times | 0 | All | 9 to 11 s |
| 2 | | 320 | 0 | 301 | 51 s |
| 2 | And the grace follows the slowest roll | 320, twice | 0 | 311. The second had not ended after 3 minutes | 58 s |
| 3 | And late nodes' connections get 30 s, and the grace stops for them | 160, three times | 0 | All | 6 to 9 s |
| 3 | | 320, three times | 0 | 318, 320, 320 | 36, 15, 28 s |

The second roll of the grace, the sign of etcd's life and the fix for distant machines, all below, came after the last sitting. The hosts changed with the builds, so no row shows what its step gained alone. In particular, the first sitting's two slow hosts were never met again.

- **A host that was killed** 3 s into the launch of 160 had its verdicts after 3.8 to 4.3 s.
- **Cuts** of 125 nodes for 10 s and of 475 for 7 s, under 80 shots, cost just those nodes. Every prompt came within 8 and 19 s. These two and the kill were in the second sitting.
- **A host whose 25 nodes share 30 Mbit/s** still loses nodes under 160 shots: [overload-9113](bugs/overload-9113.md).

## Wrong guesses

- **That brakes would be enough.** The two slow hosts stayed saturated while frozen, and for 15 s after their verdicts. By arithmetic each node's ration allowed it a dozen probes a second to one host, and eight complaints, so 20,000 a second arrived there. We did not count them.
- **That a node which is heard could go after 8 s if the rest were calm.** That is exactly one overloaded host.
- **That TCP should give up after 5 s.** In the second sitting it did so some 50,000 times in three minutes, and each cost a handshake.
- **That any lateness should hold back a mass verdict.** Two distant machines then put off the crash of two others for 30 s ([fixes-10104](bugs/fixes-10104.md)).
- **That etcd's status shows whether its leader lives.** It waits for the disk too. A slow etcd took 14 to 36 s for the whole case, and with the list of members as the sign, under 16.
- **That eight slices of the grace are enough to give back,** and then that a dozen times the slowest roll is. The first killed 19 shots of 320. The second cannot tell a node that pauses for a second from one that is 400 ms away, so a slow roll is now taken again at once.

## What it cost

The main job on the third sitting's hosts, in turn with cf83a5f4, 30 trials each. The new build also has the other fixes of its day. Medians, in ms:

| | Ctrl-C | Worst | Launch |
|---|---|---|---|
| cf83a5f4 | 39, 41, 30 | 67, 66, 44 | 155, 151, 133 |
| With all this | 31, 32, 38 | 49, 84, 86 | 131, 131, 135 |

No cost shows beyond the noise. What is slower is the finding of faults under load: a crash takes 7 s where it took 4, and a node that is heard but frozen holds up its jobs for 8 to 22 s, or longer among many, where it took 6.

## What is left

- The campaign on 4,000 nodes has not been run with this.
- Clients answer lateness with more: 320 of them made about 90,000 more connections from their host than other hosts made, in three minutes.
- Each view still restarts every open question, and listings are not paged ([chance-6601](bugs/chance-6601.md)).
