# Room: who matches waiting work to free room

## The problem

Every `&` started at once, all nodes counted as equal, and nothing knew about memory. One user's 160 frames made another's 1 s of work take 17 s.
A model of a farm's day, written first, showed that serving whoever holds least *now* leaves 15 to 20% of the cores idle, and that gossip which is 2 s old
can give one user six shares. So we began from its rule: count past use, and keep a node only for a user who is well behind.

All figures here are measured with `farm-day`, which runs the real shell and protocol in the simulator, unless they are marked otherwise.

## The shape

- **The queue is the process table.** A waiting process is a subshell with a place in its node's queue. The core knows only that a process is a *tenant* of some hold,
  passes that to children, and hands every move of a tenant to the room.
- **Every hold is made through the matcher, a move's too.** So the matcher knows of a licence at the destination before any process leaves the source. That replaces
  the model's rule that a source must go on listing a holder that has left.
- **The matcher forgets everything in every view,** and grants nothing until the barrier has settled. One path, taken at each join and drain, is then also the path
  after a coordinator's death. The model's successor went on without a verdict; ours waits about 4 s. That was chosen for simplicity, and not measured against the other.
- **Counts are settings of the view,** so that every node can fail an impossible need at once, with no message.

## The trade: a matcher, or free nodes that ask

We built the other side too (commit 5cadef8; the next commit removes it). Each user's waiting work and past use are known at one node, the user's home. A node with
free room asks the homes of eight users for fresh figures, and chooses by the same rule. It has no licences, moves or recovery, so the matcher ran without moves. Frames are of 20 s.

| | Cores running | Refill, p99 | Spread | A newcomer's longest wait | Messages a second |
|---|---|---|---|---|---|
| 40 nodes, matcher (2 seeds) | 96.5, 96.6 | 1.9 ms | 2.1, 2.8 | 2 ms | 78 |
| 40 nodes, asking (3 seeds) | 95.2 to 95.8 | 406 to 843 ms | 2.5 to 3.6 | 3.2 to 4.0 s | 408 to 431 |
| 200 nodes, matcher | 97.5 | 1.9 ms | 2.2 | 2 ms | 406 |
| 200 nodes, asking | 96.9 | 818 ms | 2.5 | 0.7 s | 2,200 |

Asking is as fair, and loses only a point of the cores. But a small gap often suits none of the eight who are asked, so it waits for a later round: after three fruitless rounds, a node rests for 2 s.
Asking more often would shorten that and cost more messages; we did not tune it. Licences would still need one counter. We kept the matcher.

## Moves to open a node

At first a frame in the way was moved as soon as there was a gap for it. With 10-minute frames on 1,000 nodes, moves then cut the median time to open a node for a wide need from 510 s to 137 s. Cores running fell from 97.9% to 97.3%, and 16% of the frames were moved.
A move takes no time in the simulator, so the gain is an upper bound. With 20 s frames on 40 nodes they gain nothing (18 s with, 14 s without). Openings also became more than twice as frequent; we do not know why.

New seeds then put 40 nodes at the edge of the target, and showed that eager moves were the cause. To make none is no answer, since a node that is kept behind one long frame then starves its user.
So a frame now takes room that waiting work could use only after 20 s. The time is absolute because a real move's cost is. These are five seeds with 20 s frames; docs/room.md has three others.

| | 40 nodes: cores running | Spread | Moves | 8 nodes: cores running |
|---|---|---|---|---|
| Move at once | 94.9 to 96.1 | 2.6 to 5.7 | 2,700 to 3,200 | 88.6 to 92.7 |
| Never move | 96.3 to 97.1 | 1.4 to 89 | 0 | 89.9 to 93.5 |
| **Move after 20 s** | 96.5 to 97.3 | 2.3 to 3.9 | 117 to 234 | 93.3 to 94.4 |

## Turns: what we tried

40 nodes, 20 s frames, three seeds. Spread is the best-served user over the worst, in percent. *History* is how long holding a share takes to weigh as much as holding it now.

| Rule | Cores running | Spread |
|---|---|---|
| The model's: history of 3 frames, and a kept node counts as use (one seed) | 95.6 | 36 |
| The same with a history of 0.5 frames and a wider bound on lag | 96.2, 96.1, 96.6 | 19, 30, 13 |
| Kept room counts as held, but not as use; history of 3 frames | 96.6, 96.1, 96.6 | 15, 9, 16 |
| The same, 1 frame | 95.7, 96.5, 96.3 | 5, 8, 10 |
| **The same, 0.5 frames** | 96.6, 96.3, 95.8 | **2.4, 2.6, 1.9** |
| The same, but a user must lag by 1 share for each frame in the way, and not 0.3 | 96.1, 97.0, 97.1 | 11, 19, 13 |

Our first guess was that the bound on lag lost the wide users' credit. Widening it changed nothing. The cause was that we charged a user for the time during which a node
stood kept for them, which a single long frame can make minutes. A "frame" is not configured: the matcher takes twice the mean age of the running needs. Long frames dominate that mean,
which is probably why 0.5 here does what 3 medians did in the model (reasoned).

Past use is kept as a lead over the *median* waiting user. Against the least, one user who is short of a licence would drag the reference down for ever; against the mean, all others would
hit the bound together (both reasoned).

## What the tests found

- **A grant outlived its node.** A move names a node, and is retried while that node is silent. So a granted process could land on the node's *next* incarnation, which had booked nothing,
  and wait there for ever. A running need could have overbooked it. The random-fault test found it within 300 runs. Moves to room now name the incarnation.
- A former matcher kept its users' leads for ever.
- A newcomer lost its place at the front as soon as a node was kept for it, and then waited 8 s on 8 nodes. We first blamed the benchmark's clock, wrongly.
- On 8 nodes the spread is 9 to 40% in eight seeds, and none of the three rules for moves brings it under 10%. A wide, long frame is 32 of 288 cores for 200 s, which is 44% of a user's share of the day,
  and frames are not interrupted. Over ten times as long it is 6%.
- Looking for frames to move off kept nodes took two thirds of the time at 1,000 nodes. Each kept node now has its list ready.

## Short licences

On a day with one licence for each of 40 nodes, some user got nothing at all. Licences went in the order of users' standing in the whole farm. A user with a shot that wanted no licence
filled the idle cores, gained the greatest lead, and had to work it off at the pace of users who held one small frame each.

| Option | Outcome |
|---|---|
| Save a licence for a user who has been passed over | No change: only those *ahead* in the order were ever passed over |
| Measure a fair share against what is held | Spread 530%, and 8 nodes fell from 91% of the cores to 88% (one seed) |
| A share of the licences themselves | Not built: users with wider frames would get more cores, which is not what a share means |
| **A standing for each counted thing, from the needs that take it** | All licences in use. Over 1,000 median frames the worst-served user gets 0.85 to 0.98 of the median's licensed work (three seeds) |

Over 100 frames the worst can still get next to none. Such a user is paying for wide, long frames that began before those ([room-55](bugs/room-55.md)).

Two tests of the new rule found ways for a licence to lie idle for ever. A kept node booked its need's licences while it waited for a long frame. It now books none, and has the first claim once it is empty.
And a newcomer who could get no cores held the claim without end. An idle claim now counts as use.

## The cost of waiting

On a real cluster of 4 nodes, with 8 KB of environment and `FRAME=N` in front of each command. One run each, on a busy machine.

| | KiB each | Daemons' CPU while all wait, over idle | Ctrl-C |
|---|---|---|---|
| 20,000 managed sleepers on one node, for comparison | 1.1 | 1.1 | 64 ms |
| 20,000 `need` from `vsh` | 1.8 | 1.0 | 118 ms |
| 2,500 `need` from bash | 4.8 | 0.8 | 114 ms |

Shells whose environments have the same names and differ in up to eight values now share one copy. Before, a shell from bash cost about 14 KiB. A heap profile then showed 3.2 KB live for each waiter from bash: 840 bytes of settings and functions,
which a script's children share but each `need` from bash had to itself, and 688 for the rare parts of a process's record, made only to hold its processor time. Waiters with equal settings now share them,
and the three largest rare parts are on the heap. With 10,000 from bash, the daemon grows by 2.1 KiB each.

## Beside Slurm

Slurm's `proctrack/pgid` signals the process group of a job that has ended. Where PIDs are reused within seconds that may be a stranger's, so the benchmark gives Slurm a PID namespace.
