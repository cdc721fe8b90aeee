# The second pass at Ctrl-C: a parent's cost for each child, and cold wake-ups

**The problem.** After [the first pass](one-machine.md) a Ctrl-C took about 23 ms at the median: 11 with every core busy, 6 in the largest group's leader,
and [a fixed tail](fixed-tail.md). In mid-launch it missed its target. We profiled only the moments between each Ctrl-C and its prompt, with call stacks, and
separately for the node that ran the most shell code.

That node spent 3.8 µs on each of its 3,200 children. About a quarter was searching and rebalancing two B-trees, whose entries were so large that a node held three. All the
nodes together spent about 30 µs for each worker, spread evenly over everything, and 28% of it in going to sleep and being woken. (Both on a slower, shared machine.)

**The figures** are medians in ms, from an otherwise idle 32-core virtual machine, at full size. Each is one run of 21 trials, of a build that could log its turns. Equal builds
differed by about 1.3 ms for Ctrl-C, so no smaller step is proved. [baseline.md](baseline.md) has the sum, measured alternately.

## What we kept

| Build | Launch | Ctrl-C | In mid-launch |
|---|---|---|---|
| Before | 87 | 22.8 | 49 |
| Children in lists (`5c4e41f`), and exits reported together (`e6a29a2`) | 78, 79 | 22.5, 21.2 | 41, 40 |
| And gRPC, with [less to copy for each child](memory.md) | 68, 65 | 20.1, 19.5 | 39, 38 |
| And bursts of forks that end the turn (`1d1dd4a`) | 61, 65 | 19.5, 19.7 | 38, 38 |

The second row was timed again against its predecessor (`bdfc315`), alternately, in three runs of 30 trials with plain builds. Ctrl-C went from 28.3, 26.2 and 26.8 to 24.3, 24.1 and 24.7, and the launch from 92, 90 and 90
to 88, 84 and 84. The older build's runs waited longer for the host's processors, which may flatter the gain. The bursts were not timed in that way.

- **Children in lists.** An entry is one object, on a list by birth and a list by news, and a node has one index for all its parents. Tables keyed by PID give eight
  neighbouring numbers neighbouring slots, since siblings are born and reaped together.
- **Direct or merged exit reports.** Each exit used to be its own request, with its own retry state and answer. Siblings that end in one round now share one. Nothing waits
  for company, so a lone exit leaves as early as before. With the lists, this took the largest leader from 12.2 ms of samples to 7.6, on a slower, shared machine and in windows
  of 45 and 40 ms. We did not time the two apart.
- **Bursts.** A leader used to fork and send away all 3,200 children in one turn, deaf to a Ctrl-C that had already come. Now it looks at its mail every 128 forks. We expected
  this to cut the stop in mid-launch, and **it did not move the median.** It stays because turns are shorter. For the same reason a turn now places at most 512 children: over TLS
  on 16 cores, one cold start in three had [lost a healthy node](grid.md). Three starts since lost none, which is too few to prove the cause.

## What did not pay

| Tried | Ctrl-C with | without | Our reading |
|---|---|---|---|
| Prefetching a wave's members, cancelling timers in place, fewer allocations a packet | 20.0, 19.8 | 20.1, 19.5 | We had blamed misses on the processes' own records. It is rather the code and page tables that are cold |
| Not reading the mailbox's bell at each wake-up | 21.0, 19.6 | 21.0, 20.2 | The switch is the cost, and not the two calls |
| Link-time optimisation, at a fixed address | 22.5, 20.9 | 22.5, 21.2 | As before |
| The same, guided by a profile | 21.4, 20.1 | 22.8 | About 2 ms, but `make` would build twice and run a cluster in between |
| No address randomisation; huge pages for the heap | 22.5; 22.6 | 22.5, 21.2 | No gain. That kernel refused huge pages for the code |

## How tightly to place a group, again

With the leader cheaper, the number of wake-ups might matter. Runs of 20 for every group, by a switch, gave 19.8 and 19.0 against 21.0 and 20.2, and launched in 58 and 60 ms against 70 and 66.
But that spreads small shots badly, so we built the honest form (`f5585bb`): a leader tells the job's tracker how many children it has, in a packet that it was sending anyway, and
learns the launch's size so far. It gave 20.6 and 19.7, and launched in 66 and 63. Our guess is that too many leaders hear too small a sum. By our sums, longer runs would also leave about 30% of the farm without a worker of the shot,
where now about 8% is, which a real renderer would feel. We removed it (`60a3a34`).

## What limits it now

Of a Ctrl-C of 19 ms, 1 goes on reaching the nodes, and 11 on about 2,500 wake-ups of cold processes, on all cores. The last leaders and the root take 2.5, and the commit with the exit of `vp` the rest.
The largest leader now ends with the others. The busy part is a cost of having 1,000 nodes on 32 cores. On a farm each machine wakes only its own.

## Other shapes, after all of this

On 500 nodes and a shared machine, two alternating runs; the range over all trials, in ms. "After" also has the exact rules for [orphaned groups](orphaned-groups.md), which we feared would slow the first row.
"Before" was built with frame pointers and the logging of turns compiled in, and "After" without.

| | Before (`50b7957`) | After (`250a0f7`) |
|---|---|---|
| Ctrl-C to 300 parents that do not trap it, with 19,800 children | 40 to 63 | 18 to 23 |
| `vp kill -s STOP` to that job | 15 to 31 | **33 to 43** |
| `vp kill -s CONT` | 23 to 28 | 23 to 28 |
| A script that sends 2,000 signals to a sibling | 500 to 679 | 459 to 636 |
| 3,000 children, one after another | 426 to 632 | 338 to 550 |

A stop is slower, presumably because it now returns only once each member knows whether its group is orphaned.
