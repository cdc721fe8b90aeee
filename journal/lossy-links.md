# Machines that lose packets

## The problem

Two machines of eight that lost half their packets left the healthy ones mostly idle. So did a coordinator whose link was down for 2 s in every 3: it was never silent for long enough to get a verdict, so it kept its seat.

## What each change gained

Eight machines made of namespaces have four cores each, and run frames that sleep for 2 s (`tests/cases/lib/busy_farm.sh`). The switch drops the packets. Machine 3 has the matcher and a member of etcd.
Cells give the healthy machines' finished frames, in percent of what fits, for each 10 s from the fault's start. Each is one run, on a busy host.

| Fault | Before | With [the matcher's books kept](matcher-tenure.md) | And with lossy nodes unseated |
|---|---|---|---|
| Machines 7 and 8 lose half | 100, 0, 60, 40, 40, 40 | 100 throughout | 100 throughout |
| Machines 3 and 8 lose half | 80, 0, 20, 0, 0, 0 | 100, 40, 36, 80, 40, 0 | 60, then 100 |
| Machine 3 is down 2 s in 3 | 60, 71, 48, 57, 51, 57 | 54, 60, 51, 60, 40, 51 | 51, then 100 |

So lossy workers had done their harm through views, which did not settle. A lossy matcher still cost the farm about half of the first 10 s, until [it was handed on sooner](#the-first-ten-seconds).
Six later runs aimed each of the last two faults at each of the three coordinators. They had 65 to 100 in the first 10 s, and 100 from then on.

## How a lossy node is known

Only the last was built. The others were rejected by reasoning.

| Sign | Why not |
|---|---|
| It is often a suspect | So is a node that is merely overloaded, and changing seats under load adds to the load |
| It counts its own unanswered heartbeats | A coordinator that is behind skips answers on purpose, so every node would find itself lossy at once |
| **A coordinator counts gaps in its numbered heartbeats, and compares that with the median member's** | A lossy coordinator sees gaps from everybody, and so blames nobody |

Runs of losses are counted, and not single heartbeats, so that one partition marks nobody.

The coordinator that takes over the seat has seen no losses yet, and would hand the seat straight back to a machine that has etcd. So the finding goes to the node in its acknowledgements,
and the node repeats it to all coordinators for 10 s. A mark in the charter would do the same, at the price of a view for each change.

## Why it is not made a suspect

That would have been one line. But the matcher serves no queue on a suspect, and moves to one wait. A script on a lossy machine would starve, where now it is only slow.
Needs are still granted on a lossy node, which keeps its cores in use and risks those frames. We have not measured that trade.

## The first ten seconds

Three runs of lost heartbeats take about 8 s to show, and to be 90% busy the farm can lose only 1 s.

| Option | Why, or why not |
|---|---|
| Unseat at the first sign | A new term reloads the ledger and delays verdicts, so a wrong guess is dear. Not built |
| Grant room ahead, so that nodes ride out a pause | It would give away room before fair shares are known. Not built |
| Reorder the coordinators, since the last is the matcher | The order is part of the ledger's term. Not built |
| **A field of the view names the matcher's coordinator, and pulses between the coordinators move it** | A wrong guess costs one view, a call to each node, and the memory of past use |

Both other coordinators must miss the pulses, since one with a bad link misses everybody's. Pulses are sent only while the matcher has work, so a farm with no needs gets no new views.

Busy time is now summed from when each frame ended, since frames that run in step make a count jump by a fifth. The fault began 0.3, 0.9, 1.5 and 1.9 s after a wave of frames.
Each figure is one run on a very busy host, in percent. Which machine had etcd's leader was left to chance.

| First 10 s | 5541b557 | With pulses | Again, on a later build | With the order mended |
|---|---|---|---|---|
| Down 2 s in 3 | 68, 67, 40, 71 | 92, 99, 99, 98 | 99, 95, 96, **72** | 97, 99, 98, 99 |
| Machines 3 and 8 lose half | 99, 79, 64, 61 | 99, 99, 92, 95 | 99, 99, 99, 98 | 99, 99, 98, 96 |

By the times of its views, the run of 72 had etcd's leader on the bad machine. When the leader moved, another coordinator was named first, which made the bad one last, and so the matcher. A change of order now never does that.

**The chance failure.** `lossy-coordinator-gives-up-its-seat` once had 204 frames of 240, after machine 3 had lost its seat. Seats go to high numbers first, and the logs of one of our first four runs showed it going to machine 8,
which was as lossy but not yet found. That made it the matcher for some seconds more. The failed run's logs are gone, so this cause is inferred. A lossy coordinator's heir is now one that has lost no more heartbeats than most.

**A mark after the weather had cleared.** A fresh seed of the random faults (3666939246) changed a seat 20.3 s after the network had healed. The limit is twice the median, so it fell faster than the worst nodes' losses,
and three nodes were first found lossy 9 s after their last loss. A finding now needs a loss in the last 5 s.

## A seat that flapped, and a run at 88%

We ran `lossy-coordinator-gives-up-its-seat` 80 times with every node's log, and read the worst runs. They had three causes, each of which now has a seeded test in `tests/membership/lossy_links_test.cc`.

| What happened | Cause | Mend | In the simulator |
|---|---|---|---|
| The seat went back after 0.5 s | One coordinator had found the loss. Another had not, nor had the finding reached the node. A new incarnation also began with a clean record | The view that unseats it marks it, which costs no view of its own. It then needs 15 s with no loss | Back in the second seed; now in none of 60 |
| Every machine idled for 0.4 s | The lossy coordinator suspected healthy nodes, and the matcher believed the latest answer. That it was the script's node is inferred | A second coordinator must agree | The matcher had a false suspect 6.7% of the time, and a worker 7.9%. Now 0 and 1.1% |
| A healthy coordinator lost its seat, and the lossy one became the matcher: 84% | It missed both others for 2 s, and took over | One that loses many nodes' heartbeats waits 4 s and not 0.75 | 53 runs of 300, and now 3 |

A second opinion for every node was rejected by reasoning: coordinators answer workers in turn, so each real suspicion would come half a second later.
What remains is the 0.3 to 0.8 s that it takes to hand on the matcher.
With all three, 24 runs were 97 to 99% busy.

The three takeovers that are left come 2.0 to 2.7 s after the loss begins. The coordinator has then missed every heartbeat of both others, and has seen too few gaps in the workers' to doubt itself, so it acts as it must if both had crashed.
Of 2,000 seeds that happened in 14 with 8 nodes, and in one each with 16 and 32. A lower threshold would let two lossy workers delay a real takeover, so we left it. The test's seeds are fixed.

A lossy worker that was declared dead also came back with a clean record, and was given frames at once, in 3 seeds of 200. It now keeps its mark, and the coordinators keep it for it until its first heartbeat.

**A seat that came back late.** In one fresh seed of about 60,000 (1999933108), the test of random faults saw a view 20.3 s after the network had healed. A marked node had rejoined after 6 s, and was given its seat 15 s later, as designed.
The test allowed 30 s to rejoin and no view after 20, so it was older than that rule and contradicted it. It now accepts a view that seats such a node, by the store's own mark, and then demands its 10 s of rest again.
