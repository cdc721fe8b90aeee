# The baseline, and the result against it

The baseline is 3fd4f9a, the first commit to pass the main job at full size: 20,000 workers on 1,000 nodes, beside
780,000 others. The checks in `main_job.py` needed no mending.

Its 300-trial run was on a shared machine at load 40-130, with seed 994445958. It passed, with 16,443 moves `ok` and
6,057 `gone`:

| ms | p50 | p99 | max |
|---|---|---|---|
| launch | 252.8 | 387.0 | |
| stop in mid-launch | 144.3 | 257.1 | |
| stop | 78.7 | 158.1 | 2,079.2 |

## Both, on a quiet machine

The baseline and 3f6d5ba took turns on an otherwise idle 32-core virtual machine (AMD EPYC). Each run had a fresh
cluster of 1,000 nodes, 100 trials, and 33 more in mid-launch (too few for a p99). Both were driven by the
original `main_job.py`, from before it had modes; today's equivalent is
`bench/main_job.py --vp build/bin/vp --nodes 1000 --trials 100`. Here is every run, in order; all passed. Times are in ms.

| commit | stop p50 / p99 / max | launch p50 / p99 / max | mid-launch p50 / max | moves ok / gone | CPU, s | waited for the host, s | seed |
|---|---|---|---|---|---|---|---|
| baseline | 33.2 / 71.8 / 73.2 | 188.3 / 315.6 / 378.5 | 142.8 / 199.5 | 4,232 / 3,268 | 1,678 | 195 | 26096757 |
| 3f6d5ba | 25.4 / 30.1 / 31.7 | 88.1 / 102.3 / 108.0 | 56.7 / 72.0 | 4,245 / 3,255 | 915 | 21 | 661389181 |
| baseline | 31.1 / 66.7 / 71.9 | 175.0 / 231.8 / 248.8 | 127.2 / 190.8 | 4,340 / 3,160 | 1,671 | 54 | 288675260 |
| 3f6d5ba | 25.4 / 35.9 / 36.3 | 86.4 / 115.9 / 174.7 | 54.0 / 72.6 | 4,406 / 3,094 | 901 | 19 | 244289095 |
| baseline | 31.8 / 43.3 / 55.5 | 180.8 / 255.1 / 265.3 | 102.2 / 131.6 | 4,345 / 3,155 | 1,600 | 5 | 964332926 |
| 3f6d5ba | 26.1 / 35.6 / 36.4 | 89.0 / 107.7 / 107.7 | 62.9 / 82.1 | 4,299 / 3,201 | 927 | 44 | 776551012 |

| median of the three | baseline | 3f6d5ba | ratio |
|---|---|---|---|
| stop, p99 | 66.7 | 35.6 | 0.53 |
| stop, p50 | 31.8 | 25.4 | 0.80 |
| launch, p50 | 180.8 | 88.1 | 0.49 |
| mid-launch, p50 | 127.2 | 56.7 | 0.45 |
| CPU for a whole run, s | 1,671 | 915 | 0.55 |

On each of these, the worst new run beats the best baseline run. Two cautions:

- The baseline's p99 follows the time that the virtual CPUs waited for their host. Its quietest run had 43.3 ms, and
  against that the ratio is 0.82, not 0.53. The gains in launch and in CPU hardly depend on it.
- The first table's 78.7 ms was mostly the busy machine: the same commit takes 32 ms on a quiet one. It is no
  yardstick for later figures.

[Where the time went](one-machine.md) has the changes; [docs/performance.md](../docs/performance.md) has the targets.

## A later check

At `217cd1a`, on an otherwise idle 32-core virtual machine: one run of 100 trials, every answer right.

| ms | p50 | p99 | Worst |
|---|---|---|---|
| Ctrl-C | 24.7 | 30.9 | 182.7 |
| Ctrl-C in mid-launch (33 trials) | 45.5 | | 62.3 |
| Launch | 81.8 | 95.8 | 140.8 |

We do not know what the one slow Ctrl-C was waiting for. Ten rounds of churn gave a median of 174,684 a second, and 140,878 in the slowest. From the second
round to the tenth, the daemons' memory rose from 1,579 to 1,615 MiB in all, by less each round.

## The grid, leaner memory and orphaned groups

4ee635d is from before those changes, and 59ace32 after. They took turns just as above, with new seeds. Here is every run, in order; all passed.

| commit | stop p50 / p99 / max | launch p50 / p99 / max | mid-launch p50 / max | CPU, s | seed | orphans, median / max |
|---|---|---|---|---|---|---|
| 4ee635d | 24.0 / 30.4 / 34.0 | 83.2 / 94.1 / 95.7 | 48.0 / 67.4 | 943 | 135249711 | 41 / 54 |
| 59ace32 | 20.3 / 23.9 / **198.5** | 62.9 / **176.6 / 423.5** | 38.0 / 50.7 | 849 | 413787205 | 16 / 18 |
| 4ee635d | 24.6 / 30.9 / 47.1 | 85.8 / 97.6 / 100.8 | 49.6 / 69.3 | 957 | 290330691 | 45 / 58 |
| 59ace32 | 20.8 / 25.7 / 26.0 | 64.2 / 78.0 / 107.6 | 38.9 / 50.6 | 867 | 173681037 | 16 / 17 |
| 4ee635d | 24.6 / 30.5 / 53.8 | 82.4 / 94.8 / 96.1 | 50.8 / 61.7 | 927 | 14666391 | 41 / 50 |
| 59ace32 | 20.7 / 24.2 / 27.0 | 64.9 / 75.0 / 75.8 | 39.1 / 49.6 | 876 | 832026 | 16 / 18 |

By the medians of the three, the stop's p99 is 0.79 of what it was, its p50 0.84, the launch's p50 0.77, and the p50 in mid-launch 0.78. On each of these, the worst
new run beats the best old one. **The first new run had a slow Ctrl-C and slow launches, in bold, which we cannot explain.** The virtual CPUs waited under 3 s for
their host in every run, so we cannot blame that.

An exit now waits for the children to hear of it ([orphaned groups](orphaned-groups.md)), and we feared for a job in which nobody waits. So each run ended with
ten Ctrl-Cs, on the emptied cluster, to 300 groups of a parent and 66 `sleep 1000 &`, with no traps. That is the last column, in ms. It got 2.6 times as fast.
This is the net of all the changes; we did not time the wait alone. Each trial had 20,101 processes before, status 130, and none after.

One more fix to orphaned groups followed, 8ab00e3. It had three runs of its own, on another such machine; all passed.

| stop p50 / p99 / max | launch p50 / p99 / max | mid-launch p50 / max | waited for the host, s | seed |
|---|---|---|---|---|
| 21.2 / 26.1 / 26.2 | 66.5 / 87.3 / 92.4 | 47.5 / 68.3 | 32 | 185586331 |
| 21.1 / 25.0 / 25.4 | 64.9 / 79.8 / 83.0 | 39.0 / 51.8 | 11 | 523550697 |
| 20.0 / 22.4 / 22.6 | 62.1 / 74.0 / 75.6 | 38.4 / 53.9 | 1 | 820212053 |

## What the later mends cost

After [groups](changing-groups.md), [lost parents](lost-parents.md) and [floods](floods.md): `bbeb589` against `ee299e6`, alternately, 300 trials a run, in ms. Every answer was right.

| Commit | stop p50 / p99 / max | launch p50 / p99 / max | mid-launch p50 / p99 | waited for the host, s | seed |
|---|---|---|---|---|---|
| bbeb589 | 21.3 / 28.8 / 39.7 | 67.1 / 84.7 / 147.9 | 62.8 / 99.9 | 136 | 745380918 |
| ee299e6 | 22.3 / 29.0 / 34.9 | 72.2 / 91.9 / 153.7 | 39.2 / 53.7 | 39 | 932061278 |
| bbeb589 | 21.0 / 34.6 / 36.8 | 65.1 / 78.6 / 98.3 | 38.5 / 54.7 | 10 | 595352897 |
| ee299e6 | 21.9 / 32.6 / 40.0 | 69.3 / 124.5 / 172.3 | 40.7 / 54.6 | 39 | 995176150 |
| bbeb589 | 21.2 / 28.1 / 39.7 | 66.3 / 80.5 / 127.6 | 45.9 / 62.1 | 30 | 422719712 |
| ee299e6 | 21.3 / 28.2 / 29.5 | 67.6 / 84.1 / 85.4 | 47.6 / 84.2 | 44 | 87735248 |

The stop's p99 is the same, 29 ms by the medians. **Its p50 is 0.7 ms worse, and the launch's 3 ms,** in the same direction in every pair. A turn now reads the clock between messages and the records are a little larger; we did not find out which it is.
Both commits are slower here than the 25 ms of [the table](../docs/performance.md). We put that down to the host, but did not run the table's commit beside them.

An earlier comparison with `9d524e4`, 80 trials a run, was spoilt: the last three runs waited 163 to 333 s for the host. The stop's p50 was 21.2, 19.9 and 30.5 before and 20.2, 23.8 and 22.0 after, and its worst 28, 37 and 163 against 26, 109 and 76.

**Considered and not built: a quicker verdict for a killed daemon.** Another daemon on its machine could prove that it is gone, as a restarted one does, and save the 4 s of the lease. But that helps only where nodes share a machine that
is still up, which is our benchmark and not a farm.
