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

## The release on one machine

b615c268 and 2262ee74 in turn, on a quiet machine of 32 cores, with 1,000 nodes and 100 trials. Every status was right. Times are in ms.

| | Ctrl-C: median | 99th percentile | In mid-launch | Launch |
|---|---|---|---|---|
| 2262ee74 | 21.5, 23.0, 23.7 | 28.8, 28.5, 28.0 | 42, 43, 45 | 66, 74, 74 |
| b615c268 | 18.8, 19.4, 20.3 | 22.8, 22.7, 25.8 | 28, 27, 30 | 64, 64, 65 |

The other benchmarks ran once then, and some had run at f07d405f too.

| | f07d405f | b615c268 |
|---|---|---|
| Launch of 10,000 real workers, and bash's | 928, 1,049 | **2,730**, 1,615 |
| Ctrl-C to them, and bash's | 195, 330 | **773**, 588 |
| Seconds that those runs waited for their host | 1 | **124** |
| 10,000 `sleep`s, over bash's time: launch, Ctrl-C | 1.45, 0.84 | |
| A pipe over TLS, over Linux's time | 10.4 | 9.9 |
| A move of 2 GiB, over a copy's time | 1.7 | 2.3 |
| A freeze's 99th percentile: idle, hosted hogs, outside hogs | 9.4, 40, 23 | 7.6, 29, 18 |

The slow run of real workers was the host's doing. Three more, at 55fc156e, hardly waited for theirs. They launched in 854, 881 and 892 ms, against bash's 1,019, 1,026 and 986, and stopped in 180, 188 and 180, against 304, 307 and 277.

The pipe over TLS was at 4.2 in 0.2.0, on four cores of another machine. We did not run that build here, so we do not know whether it has become slower.
