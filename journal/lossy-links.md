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

So lossy workers had done their harm through views, which did not settle. A lossy matcher still costs the farm about half of the first 10 s.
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
