# Costs that only a farm pays

**The problem.** [On 40 hosts](scattered-farm.md#three-runs-of-each) the launch had gained nothing from a third of the packets, and Ctrl-C's 99th percentile was twice its median.

**How we looked.** One machine can run a farm's code: plan for 127.0.0.1, run `bench/scatter.py`, and set `single_machine = false` in each node's file.
Our first profile lacked that setting, and so showed none of what follows.

## A look at `/dev/shm` for each child

A file in its job's `/dev/shm` keeps a child on its machine, so the daemon made one or two `stat`s for each child that it placed.
On 300 nodes that was 66 ms of the 146 that all parents spent in placing 20,000 workers. The largest leader places 3,200, so about 10 ms of it were on the launch's longest path.

One answer now serves a whole pass over the newborns. All of them were forked before that pass began, so it sees any file that came before them.
We did not keep the answer for a whole turn, since an agent's news can arrive within one.

## An old timer in the middle of a Ctrl-C

The answers to 300 leaders' exits are lazy, so that they leave after the prompt. But a node has one timer for all lazy messages, and a recent move may have started it.
We had counted packets only on a quiet simulated farm. With the benchmark's steady moves and ten other shots, these are the packets at the job's first node before the prompt, in 34 Ctrl-Cs.

| | Median | The four worst |
|---|--:|---|
| Before | 394 | 437, 440, 471, 701 |
| After | 397 | 445, 487, 508, 508 |

One Ctrl-C in 34 decides the 99th percentile, and 300 packets are 6 to 10 ms of a host's tunnel. That gain is inferred from the counts, and was not timed by itself.

| Option | Verdict |
|---|---|
| A deadline for each peer | Reasoned only. It wakes every node more often |
| Put the timer off when a burst begins | No. An answer could then wait 300 ms, which is when its asker looks for another way |
| **Once eight peers wait on a timer that is over 40 ms old, send theirs and begin afresh** | Kept, on over 256 nodes. Nothing waits longer than before |

## A question from each program

A real program's first `open` needs its model's [marks](marks.md). Each program that started before the answer came asked for itself, and all of a shot's ask one node.
Now those that want the same item share the question that is under way. With 425 programs on 14 nodes, the model's questions fell from 307 to 19, and its bytes by half.
At the main job's size that is about 800 questions for 13,000. The packets did not fall here, since questions made in one turn already shared one.

## Where the rest goes

**Real programs.** This is one host's share: 425 programs on 14 nodes and 4 cores, with no agent or spawner running beforehand. Figures are ms of processor time for a launch, at f07d405f.

| | The programs | Zygotes | Agents | Daemons | Spawners | All |
|---|--:|--:|--:|--:|--:|--:|
| As one machine | 262 | 75 | 294 | 148 | 107 | 886 |
| As a farm | 264 | 83 | 518 | 205 | 117 | 1,187 |

The first two columns are the roofline. An agent makes 400 system calls for each program, of which about 160 walk paths, and most of the others make its pump or list its descriptors. No function has 5% of its time.

| Weighed, and not built | Why not |
|---|---|
| One question about a command's file, where `vsh` asks three | About 3% of that time, by the profile. It needs a new operation in four layers |
| Keep an idle spawner for longer | 6%, but only on our rig. A machine with NFS keeps its spawner already |
| Ask the model about a command while its file is being sought | It saves a round trip, but a machine could be passed over for a command that is never run |

**The job's first node,** on 300 nodes, spent 93 ms on a launch of shell workers, and half of that in sockets and TLS. In a Ctrl-C it spent 15 ms, and no part of that stands out.
In the simulator the longest Ctrl-Cs have two more crossings than the usual 13, which is what a moved first process costs.
To store the status while the last line travels would save two, but `vp wait` could then show a status whose output had been lost.
