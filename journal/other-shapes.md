# Scripts that are not the main job

Tuning for one script can hide a cliff in the next, so we ran sixteen others on 200 nodes of a busy machine, once each, looking for anything
out of proportion.

| Script | Time |
|---|---|
| 50,000 children, then `wait` | 0.40 s |
| The same through a pool of 200, with `wait -n` | 0.59 s |
| A binary tree of 65,535 processes | 0.12 s |
| 10,000 writers into one pipe | 0.09 s |
| 20,000 children each signal their parent, whose trap counts them | 0.26 s |
| Ctrl-C on 20,000 orphans | 9 ms |
| Ctrl-C on 400 busy loops | 70 ms |
| Start 20,000 children, then `kill $pids` | **1.75 s** |

The last is how most scripts clean up, and it was a round trip for each PID in turn: with a round trip of 1 ms that would be 20 s. A silent node would also have kept the
signal from every PID after its own. The `kill` builtin now sends up to 4,096 different PIDs at once, as one call, and the same script takes 0.30 s.
Order holds, since no target appears twice in a call. A loop of single `kill`s still waits for each, as it must to give each a status.

## Six shots as people write them

The target is that a shot of 20,000 workers launches and stops within twice `shot.sh`'s time, however it is written. `bench/shapes/` has six,
written before any was timed. `bench/main_job.py --mode shapes` runs them in turn with `shot.sh`, and checks the exit status, every line, the order of each
worker's lines, and that no process is left. Unlike `shot.sh`, they do not print their children's statuses, and their 300 groups are all of one size.

These are medians of 9 trials on 200 nodes of one machine, with no other shots and no moves. The machine was busy with other work (a load of 20 to 40 on 32 cores).
An earlier run of 5 trials had the same four misses, with every ratio within 0.3 of these.

| Script | How it is written | Launch, ms | Ratio | Ctrl-C, ms | Ratio |
|---|---|---|---|---|---|
| `shot.sh` | | 48 | | 16.5 | |
| `flat.sh` | One `for` loop over `$(seq)`, no traps | 125 | **2.6** | 30.8 | 1.9 |
| `list.sh` | One `while read` loop over a list that it made; its trap does `kill $pids` | 154 | **3.2** | 50.3 | **3.1** |
| `nested.sh` | Nested subshells, no `set -m`, `trap 'kill 0' INT` | 33 | 0.7 | 12.6 | 0.8 |
| `chatty.sh` | Three lines a worker at the start, and two from its trap | 67 | 1.4 | 33.7 | **2.05** |
| `fed.sh` | A pipeline feeds each group | 72 | 1.5 | 14.3 | 0.9 |
| `logged.sh` | Each group's output is piped through a loop | 49 | 1.0 | 13.7 | 0.8 |

**Four of the twelve figures miss, and we mended none,** since no profile showed one cause that a small change would remove.

- **One parent launches on one core** (`flat.sh`, `list.sh`). The parent's daemon was on a processor for about 85% of the launch, which is 4 to 5 µs
  for each child of `flat.sh`; `shot.sh` shares that work among 300 leaders. The largest part of the profile, a fifth of `flat.sh`'s, is waking other daemons.
  No function of ours has over 6%. Before the first fork, `seq` costs about 15 ms, as the job's first real program, and making the list about 22 ms (dash took 70 to 100 for
  the same loop). We suspected that `list.sh` copies its growing `$pids` at each fork, but copying memory is only 2.5% of its profile.
- **One parent also stops on one core** (`list.sh`). It collects 20,100 children, as `flat.sh`'s parent does, and also signals each by PID, though Ctrl-C has already ended most of them.
  With the `kill` taken out it stopped in 35 ms against 63, in a separate run of 5 trials.
- **`chatty.sh` has twice the processes,** since each worker has a `sleep` as its child, and it prints 40,200 lines as it stops. Its profile is flat, with
  nothing of ours over 3%. In a separate and noisier run it stopped in 84 ms, in 87 without its `kill 0`, and in 65 without the trap's lines.

To bring one parent within twice would take a fork or a report that costs its node about half of what it does now, or one that another core does. That is reasoned, and not tried.

Two scripts changed after the first run. `list.sh` printed "no such process" for most of its PIDs, rightly, so its `kill` now has the usual `2>/dev/null`;
that did not change its ratio (3.0 before). The groups of `chatty.sh` were also made to ignore a second SIGTERM, which could have cut their `wait` short.

## On 40 machines

On 1,000 nodes of 40 virtual machines, [six of the twelve ratios were over 2](farm-figures.md), and `fed.sh` launched in 5.9 times `shot.sh`'s time. We had put that down to round trips on pipes, and meant to mend it by
[writing behind](pipes-behind.md). Reading the code showed two causes in placement too, which we mended in the same step, so the share of each is not known.

- **The stages of an `&` pipeline were placed one by one,** each on another node, and their pipe stayed for its first 5 ms on the node of the shell that forked them. So `fed.sh`'s 300 pipes began on one node. The stages now start together, as a foreground
  pipeline's do, and a pipe that nobody at its home holds follows its reader at once. The price is that an `&` pipeline of busy programs starts on one node, until the balancer parts it.
- **A write from another node waited until the pipe's reader had had its own output acknowledged.** `logged.sh`'s readers print all the time, so writes were told to wait and came again. But a write that is taken shows nothing of the reader, since nobody knows how much a pipe holds.
- **Each of `chatty.sh`'s 20,000 `sleep`s was sent alone to another node.** A profile of its stop on one machine showed no busy node, only much work on all of them. A worker's first and only child now stays beside it, if there are at least four such workers to a node.
  Our first rule kept a group leader's only child too, and failed the test that half of any shot's processes are away from their parents. The figures below were taken with that first rule, which differs only for a group of one worker.

Medians of 9 trials with no other shots, in which `shot.sh` launched in 89 ms and stopped in 35. The earlier sitting's ratios are in brackets; other work on the main job came between the two.

| | flat | list | nested | chatty | fed | logged |
|---|---|---|---|---|---|---|
| Launch | **2.9** (3.1) | **4.0** (3.3) | 1.0 (1.0) | 1.0 (1.6) | 1.3 (5.9) | 1.5 (2.2) |
| Ctrl-C | **2.2** (1.9) | **3.5** (3.1) | 1.4 (1.4) | 1.7 (3.2) | 1.5 (1.8) | 1.6 (1.6) |

**What still misses is one parent with 20,000 children.** A new profile of that parent's daemon is as flat as the first: no function of ours has over 5.3%, and it spends about 8 µs on a child from fork to report. No other design was built.
`flat.sh`'s stop and both of `list.sh`'s figures are worse than in the earlier sitting, and we do not know whether that is noise.

On one of those machines, `bench/lines.py` took 0.25 to 0.64 of dash's time for its six loops of 20,000 lines.

## Churn with both placements

Erlang's children go to random nodes, and ours go by default to their parent's partners. `bench/suite.py` therefore runs churn both ways, and the target
against Erlang now applies to `--place random`. One window of 2 s with 30 parents, on the same 200 nodes, gave 283,000 a second with partners and 44,000
at random. That shows only that both run: it is one reading on a busy machine, with too few parents to fill it.
