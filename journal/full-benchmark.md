# The last run of every benchmark

`make bench` writes the tables below, and the last of them names the commit of each run. They are from one sitting, peers included, on an otherwise
idle 32-core virtual machine. [docs/performance.md](../docs/performance.md) has the current figures of the main job.
Erlang's medians there were 162 ms to launch, 97.7 ms to stop and 140,000 finished a second. `make bench` renews them.

- **Missed: Ctrl-C in mid-launch.** Its p99 of 100 trials is 67.1 ms, which is 2.7 times the steady p99; the target is twice, or 49.8 ms.
  The steady figure has improved since 1adccce (30.6 ms), and this one (66.4 ms) has not.
- **Met, on 300 trials:** Ctrl-C to prompt (p99 24.9 ms, 0.25 of Erlang's stop, against 0.5; p50 20.2 ms, 0.21 of it, against 0.25),
  launch (0.38 of Erlang's), and kill and wait in a flood of look-ups (1.4 times the quiet p99). Against the 81 ms that Erlang took in
  [an earlier measurement](../bench/peers/README.md), the p50 would be just on its target.
- **Met, on 100 trials or more:** random placement (p99 30.0 ms), TLS (37.8 ms), 30,000 moves a minute (28.9 ms, up by a sixth),
  and the length of one move (p99 of 1,000, 1.7 ms).
- **Met, over one minute:** churn, at 2.4 times Erlang's rate (not like for like: Erlang's children go to random nodes, and ours do 1.7 times worse or more there), with the daemons' memory flat to 1 MiB after the first 2 s.
  Its parents now run without a pause, so it cannot be compared with our earlier 171,000 a second, which waited for the slowest.
- **Met, but on few trials:** a node killed, paused or cut off (3 each), one parent's launch (30), small signals (20 rounds),
  `vp ps` (10), forty Ctrl-Cs at once (3), memory (1.8 KiB a process, one reading) and the balancer (one run).
- **Met on one interpretation only:** `kill` to one group of 20,000 (47 ms, 15 trials) is as fast as Ctrl-C to that same
  group (51 ms), but takes 2.3 times as long as the main job's Ctrl-C, where 300 parents share the collecting.
- **No target, but slow:** the launch takes 210 ms with random placement, and 113 ms over TLS. Three times the workers, from 60,000 to 180,000,
  take over four times as long to launch and to stop.

"Workers left after 500 ms" comes from a `vp ps --partial` that is asked then, but with a silent node returns only at the verdict;
the row above it is the direct timing. The curves have 8 trials a point, and no other shots. Several runs had fewer trials than
`make bench` gives them; the last table has the exact commands. While the curve over workers and Slurm were run, the virtual CPUs
spent 4% of their time waiting for the host, so those figures may be high.

The journal has [the gain over earlier versions](baseline.md), with later runs in which one Ctrl-C of 600 took 199 ms, and
[the figures on fifty machines](real-machines.md).

## Figures

<!-- figures -->
|  | measured | target | met |
| --- | --- | --- | --- |
| **Ctrl-C to prompt, p99**, of 300 | 24.9 ms | 48.8 ms | yes |
| Ctrl-C to prompt, p50, of 300 | 20.2 ms | 24.4 ms | yes |
| with `--place random`, p99, of 100 | 30 ms | 97.7 ms | yes |
| with `--transport tls`, p99, of 100 | 37.8 ms | 97.7 ms | yes |
| in mid-launch, p99, of 100 | 67.1 ms | 49.8 ms | **no** |
| at 30,000 moves a minute, p99, of 100 | 28.9 ms | 37.3 ms | yes |
| with a node killed, worst, of 3 | 3,859 ms | 12,000 ms | yes |
| and until the groups with no member there had reported, worst, of 3 | 15.6 ms | 500 ms | yes |
| and reachable workers left after 500 ms | 0 | 0 | yes |
| with a node paused, worst, of 3 | 3,800 ms | 12,000 ms | yes |
| and until the groups with no member there had reported, worst, of 3 | 124 ms | 500 ms | yes |
| and reachable workers left after 500 ms | 0 | 0 | yes |
| with a node cut off, worst, of 3 | 3,776 ms | 12,000 ms | yes |
| and until the groups with no member there had reported, worst, of 3 | 14.9 ms | 500 ms | yes |
| and reachable workers left after 500 ms | 0 | 0 | yes |
| All 40 artists at once, until the last prompt, p50, of 3 | 396 ms |  |  |
| Launch, p50, of 300 | 61.8 ms | 162 ms | yes |
| from one parent, p50, of 30 | 145 ms | 487 ms | yes |
| Spawn, exit and wait, 300 parents | 340,619 a second | 139,682 a second | yes |
| in its slowest 2 s | 327,114 a second |  |  |
| and the daemons' growth in its second half | 0 % |  |  |
| `kill` to one group of all the workers, p50, of 15 | 47 ms | 51.1 ms | yes |
| `kill` to one process, on the large cluster | 35.5 µs | 69.8 µs | yes |
| `kill` to a group of four, on the large cluster | 214 µs | 350 µs | yes |
| Kill and wait in quiet, p99, of 300 | 6.65 ms |  |  |
| in a flood of look-ups, p99, of 300 | 9.56 ms | 13.3 ms | yes |
| One move, which includes its freeze, p99, of 1000 | 1.7 ms | 5 ms | yes |
| Moves, asked for all at once | 62,846 a second |  |  |
| The balancer's moves on a lopsided farm | 5,626 a minute | 3,000 a minute | yes |
| and processes that it moved twice | 0 |  |  |
| Memory for each process | 1.8 KiB | 2 KiB | yes |
| `vp ps --job` on a shot, p50, of 10 | 57.4 ms | 200 ms | yes |
| Starting the cluster | 4.27 s | 20 s | yes |
| An idle node's private memory | 1.56 MiB | 10 MiB | yes |
| The idle cluster | 0.41 cores | 2 cores | yes |

| Peers, medians | launch, ms | stop, ms | finished a second | KiB a worker |
| --- | --- | --- | --- | --- |
| Distributed Erlang: compare managed processes | 162 | 97.7 | 139,682 | 3.25 |
| One Linux kernel and bash: compare real programs | 1,426 | 411 | 18,370 | 185 |
| Slurm: compare real programs | 3,922 | 2,088 | 223 | 262 |

![Ctrl-C and launch times by nodes](by-nodes.svg)

![Ctrl-C and launch times by workers in the shot](by-workers.svg)

![Ctrl-C and launch times by moves a minute](by-move-rate.svg)

![The rate of churn, and memory, over time](churn.svg)

| Run | Command | Commit | Cores |
| --- | --- | --- | --- |
| main | `bench/main_job.py --vp build/bin/vp --nodes 1000` | 72a0ce4 | 32 |
| random | `bench/main_job.py --vp build/bin/vp --nodes 1000 --place random --trials 100` | 72a0ce4 | 32 |
| tls | `bench/main_job.py --vp build/bin/vp --nodes 1000 --transport tls --trials 100` | 72a0ce4 | 32 |
| fast-moves | `bench/main_job.py --vp build/bin/vp --nodes 1000 --moves 30000 --trials 100` | 72a0ce4 | 32 |
| fault/kill | `bench/main_job.py --vp build/bin/vp --nodes 1000 --mode fault --fault kill --trials 3` | 72a0ce4 | 32 |
| fault/pause | `bench/main_job.py --vp build/bin/vp --nodes 1000 --mode fault --fault pause --trials 3` | 72a0ce4 | 32 |
| fault/partition | `bench/main_job.py --vp build/bin/vp --nodes 1000 --mode fault --fault partition --trials 3` | 72a0ce4 | 32 |
| big-group | `bench/main_job.py --vp build/bin/vp --nodes 1000 --mode big-group --trials 15` | 72a0ce4 | 32 |
| churn | `bench/main_job.py --vp build/bin/vp --nodes 1000 --mode throughput --others 0 --trials 30` | 72a0ce4 | 32 |
| small-signals/10 | `bench/main_job.py --vp build/bin/vp --nodes 10 --mode small-signals --others 0 --trials 20` | 72a0ce4 | 32 |
| small-signals/1000 | `bench/main_job.py --vp build/bin/vp --nodes 1000 --mode small-signals --others 0 --trials 20` | 72a0ce4 | 32 |
| flood | `bench/main_job.py --vp build/bin/vp --nodes 1000 --mode flood --workers 50000 --others 0` | 72a0ce4 | 32 |
| moves | `bench/main_job.py --vp build/bin/vp --nodes 1000 --mode moves --moves 30000 --trials 1000` | 72a0ce4 | 32 |
| memory | `bench/main_job.py --vp build/bin/vp --nodes 1000 --mode memory --trials 10` | 72a0ce4 | 32 |
| together | `bench/main_job.py --vp build/bin/vp --nodes 1000 --mode together --trials 3` | 72a0ce4 | 32 |
| lopsided | `bench/main_job.py --vp build/bin/vp --nodes 100 --mode lopsided --workers 10000 --others 0` | 72a0ce4 | 32 |
| nodes/10 | `bench/main_job.py --vp build/bin/vp --nodes 10 --others 0 --trials 8` | 72a0ce4 | 32 |
| nodes/30 | `bench/main_job.py --vp build/bin/vp --nodes 30 --others 0 --trials 8` | 72a0ce4 | 32 |
| nodes/100 | `bench/main_job.py --vp build/bin/vp --nodes 100 --others 0 --trials 8` | 72a0ce4 | 32 |
| nodes/300 | `bench/main_job.py --vp build/bin/vp --nodes 300 --others 0 --trials 8` | 72a0ce4 | 32 |
| nodes/1000 | `bench/main_job.py --vp build/bin/vp --nodes 1000 --others 0 --trials 8` | 72a0ce4 | 32 |
| workers/1000 | `bench/main_job.py --vp build/bin/vp --nodes 1000 --workers 1000 --others 0 --trials 8` | 72a0ce4 | 32 |
| workers/5000 | `bench/main_job.py --vp build/bin/vp --nodes 1000 --workers 5000 --others 0 --trials 8` | 72a0ce4 | 32 |
| workers/20000 | `bench/main_job.py --vp build/bin/vp --nodes 1000 --workers 20000 --others 0 --trials 8` | 72a0ce4 | 32 |
| workers/60000 | `bench/main_job.py --vp build/bin/vp --nodes 1000 --workers 60000 --others 0 --trials 8` | 72a0ce4 | 32 |
| workers/180000 | `bench/main_job.py --vp build/bin/vp --nodes 1000 --workers 180000 --others 0 --trials 8` | 72a0ce4 | 32 |
| move-rate/0 | `bench/main_job.py --vp build/bin/vp --nodes 1000 --moves 0 --others 0 --trials 8` | 72a0ce4 | 32 |
| move-rate/3000 | `bench/main_job.py --vp build/bin/vp --nodes 1000 --moves 3000 --others 0 --trials 8` | 72a0ce4 | 32 |
| move-rate/10000 | `bench/main_job.py --vp build/bin/vp --nodes 1000 --moves 10000 --others 0 --trials 8` | 72a0ce4 | 32 |
| move-rate/30000 | `bench/main_job.py --vp build/bin/vp --nodes 1000 --moves 30000 --others 0 --trials 8` | 72a0ce4 | 32 |
| move-rate/100000 | `bench/main_job.py --vp build/bin/vp --nodes 1000 --moves 100000 --others 0 --trials 8` | 72a0ce4 | 32 |
| peers/erlang | `bench/peers/run_erlang.py --churn-seconds 1 --nodes 600` | 72a0ce4 | 32 |
| peers/bash | `bench/peers/run_shell.py` | 72a0ce4 | 32 |
| peers/slurm | `bench/peers/run_slurm.py` | 72a0ce4 | 32 |
<!-- end of figures -->
