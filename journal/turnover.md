# The farm while nodes come and go

`bench/main_job.py --nodes 1000 --mode turnover` and `--mode mass-failure`, with the default lease, on one quiet machine of 32 cores, beside 780,000 sleeping processes.
The old build is 2262ee74. The new one, 5de0331d, has [musters](../docs/internals/settling.md) and [the matcher's kept books](matcher-tenure.md). They took turns, three times each.

## Turnover

Each second, in turn, a node falls silent, one leaves and one joins. So some node is always silent, and no view settles. A run has about 60 of each command and 20 shots of 20,000 workers.
Cells give each run's 90th percentile in ms. A probe is late after 21 s.

| | Old | New | Target |
|---|---|---|---|
| `vp run -c true` | 30, 14, 20 | 22, 12, 12 | 100 |
| `need true` | 172 of 180 late | 13, 25, 20 | 100 |
| `vp ps --job` | 171 of 179 late, or failed after 20 s | 8, 7, 8 | 100 |
| Launch | 109, 102, 79 | 60, 71, 63 | |
| Ctrl-C | 28 of 59 late | 6,770, 6,728, 3,295 | 10,000 |

With the new build no probe was late or had a wrong status. The slowest command took 174 ms, and the slowest Ctrl-C 6.9 s. Three earlier runs of nearly the same build agreed.
A shot covers most of the farm, so it often has a worker on the silent node, and must wait for that verdict.

Coordinators and the 40 nodes that clients use never fail here. The matcher prefers low numbers among equally free nodes, so `need` probes run on those too.
A frame that is offered a node which has just fallen silent waits about 2 s.

## Mass failure

Eighty nodes fall silent at once. Then 250 get SIGTERM, with 30 s to leave. Coordinators may be among both.

| | Old | New | Target |
|---|---|---|---|
| Until a parent has heard of the last death, s | 4.08, 4.10, 4.12 | 4.14, 4.05, 4.11 | 10 |
| Until the last of the 250 has left, s | 1.89, 2.08, 2.12 | 1.66, 1.73, 1.62 | 30 |
| Healthy nodes lost | 0 | 0 | 0 |

The old build met these targets too. All the nodes share one machine's memory, so moves are far cheaper than on a farm.

## The cost to the calm main job

The main job at full size, in three runs of 40 trials with each build, in turn. The new build here is 3b1c0f89. Cells give each run's median in ms.

| | Old | New |
|---|---|---|
| Ctrl-C | 23.5, 22.3, 22.5 | 23.9, 23.0, 24.9 |
| Launch | 72.6, 70.4, 68.6 | 75.0, 73.9, 80.7 |

The target was no slower, and it is **missed**: the launch is about 5% slower, and Ctrl-C about 3%, though its ranges overlap. The host was busier during the last run.
We have not found which change costs that. The build has many besides these.

The same comparison with 8e979789 found no such difference, so the first may have been the host's noise. Forty trials give no 99th percentile.

| | Old | New |
|---|---|---|
| Ctrl-C | 25.5, 24.2, 24.3 | 24.2, 24.8, 24.6 |
| Launch | 78.6, 78.0, 75.8 | 77.2, 78.0, 75.9 |
