# Checks of the mends to 0.3.0

## At 1,000 nodes

On one machine of 32 cores, with [membership on its own thread](busy-nodes.md), and before the mends to the operator's tools and the clients.

| Run | Result |
|---|---|
| The main job at full size, 20 trials, three times on one farm, while `vp ps --json` listed that in a loop | All passed, and no node was declared dead. A listing of 800,000 rows took 3 to 4 s. Ctrl-C's medians were 28, 23 and 21 ms, and its worst 0.7 s |
| Forty shots that begin and end together, with no competing load | Passed. 0.3.0 can pass that too. The project's case adds spinners, and has not been run at full size |
| `make faults-farm`, seed 915872798 | 567 faults, no crash, and no check failed. The slowest report of a crash took 5.9 s while there were majorities |

## What they cost the main job

The main job ran for 30 trials with seed 7, on 1,000 nodes and an idle machine of 32 cores. 949b455b and 0d0c4c9c took turns, three times each.

| | 949b455b | With the mends |
|---|---|---|
| Ctrl-C, median of each run | 19.3, 18.9, 19.8 ms | 20.8, 20.1, 21.3 ms |
| Ctrl-C, worst | 22.9 ms | 25.8 ms |
| Ctrl-C in the middle of a launch, worst | 35 ms | 66 ms |
| Launch, middle run | 65 ms | 70 ms |
| Processor time, middle run | 318 s | 354 s |

No mend was timed alone.

## The promise check

Two runs on 0.3.0 itself, on four cores. Seed 120071, with five of the plots, found 146 promises held and P15, P31 and P182 broken, which nobody has reproduced. A run with every plot was stopped after 585 s, with no verdict.

## What the tests of the mends taught

Every independent test of a mend found regressions, although each mend had passed its own cases and those near it.
Most came from a rule that was made stricter, and then caught ordinary work too.
