# Floods, and other things that the main job never does

The campaigns strike a cluster whose load looks like the main job. Here someone who had written none of the code changed the load instead. Times are from
8 local nodes on a shared machine (load average 12 to 17), one run each.

## A healthy node was declared dead, on idle cores

We had suspected that a turn's input phase, which had no bound, could outlast the lease on a starved machine. It needs no starvation. One node held 100,000 sleepers,
and 10,000 processes elsewhere each probed their group once. Each probe walked every member, one turn took over 4 s, and the job was "killed by node failure".
A probe no longer walks, but a real signal must: about 15 ms each there.

| Option | |
|---|---|
| Take a bounded number of packets | Not enough: one peer's batch holds thousands of such messages |
| Send heartbeats from inside the turn | Membership would run inside a handler, and could expel the node that is running |
| Stop anywhere, and run timers, views and processes as usual | Then half a batch can be seen, which no protocol here was written for |
| **Stop anywhere, but inside a batch only pause the turn** | To the layers it is still one long turn, and the daemon's own timers run between the parts |

Only the last was built. Packets, tasks, timers and processes each get a spell of 50 ms of their own, since with one for the whole turn a flood of packets would starve the rest.
The simulator now ends spells at random. Tests: two in `NodeTest`, and e2e `limits`, which fails when spells never end.

**What remains.** A single handler is still not bounded, as the next section shows. And a node that is deep in one batch keeps its lease but answers nobody:
`vp ps` waited 10 s for one. Past its 20 s it would give 75, for load alone; we did not see that.

## What was quadratic

We ran 28 one-line scripts with 4,000, 16,000 and 64,000 processes. Most grew in proportion, or nearly. These did not:

| Each of N children | 16,000 | 64,000 | Now, 64,000 | Why |
|---|---|---|---|---|
| Is stopped in a group of its own, and orphaned | 2.9 s | **A node was declared dead** | 3.0 s | Each exit, arrival or presence scanned every active wave. They are indexed by scope now |
| Sleeps 1 s, and signals its own group | 2.1 s | Over 25 s | 1.8 s | The same |
| Sleeps 1 s, and signals one other group | 1.6 s | 12 s | 1.8 s | The same |
| Calls `setsid`, and sleeps 1 s | 3.1 s | Over 25 s | 1.8 s | Each founder scanned every retired wave |
| Is stopped, continued, killed and waited for | 1.1 s | 24 s | 0.7 s | A wait for exits passed over all news of stops. Each kind has its list now |
| Moves itself twice | 1.4 s | Over 25 s | 2.9 s | Each image that arrived rescanned those that were ready |

With 95,000 parents of one child each, a crash kept the cluster busy for 8.9 s, since each lost parent's children were found by sorting all residents. It is 0.5 s now.
None of this was meant to change behaviour, and the simulator's counts of rare branches were the same before and after, over 12,000 schedules and, for the last, 20,000.
Only the first row has a test (e2e `limits`).

Our first mend of the `setsid` row was not enough. A group's founder was handed every signal that its node remembered, so after 80,000 groups had been
hung up, another job's 16,000 calls of `setsid` took over 25 s. A mark with sequence 1 stands for one call, whose target we know, so it now goes only
to that number's founder. **The marks of callers that have made several calls still go to every founder,** for ten minutes.

**Left as they are.** Moves of one process take turns by backing off, so 1,000 at once took over 9 s, with the cores mostly idle. `kill` of many *groups* takes them
one at a time: 64,000 in 11 s.

## Three more wrong answers

**`vp wait` that never returned,** with no fault. Each coordinator expires finished jobs by itself. For a job that only one still listed, there was no majority
for "here it is" and no unanimity for "no such job", so the question stayed open until the next view. We found it by reading, and it then came within 12 s of asking after the
thousandth-latest jobs. An answer now follows once all have spoken. Test: `LedgerTest.AWaitIsAnswered...`. It has the look of
[the client that hung for 80 s](faults-found.md#what-other-workloads-found) with its job unlisted, but we cannot show that it was that: 35,000 short `vp run`s under faults, on the old code, had no hang.

**`exit 5` in `vp shell` gave 0,** 16 times in a minute of stalls and broken links. The client leaves 300 ms after its shell, and took a record that had no status yet
for success. The node now reads the record again once the store has answered, and if there is still no status the client gives 75. Test: e2e `shell`.

**Signals waited for a key.** `vp` polled its terminal and then used it with blocking calls. But Ctrl-C discards the input in between, and 3 of 300 were not acted on until the next key.
A terminal that nobody read blocked a write in the same way, and SIGTERM for good. `vp` now opens its controlling terminal anew, with `O_NONBLOCK`: 0 of 300.
A terminal that does not control it is used as before. Test: e2e `interrupt`.

## What found nothing

"Harsh" faults were crashes, restarts, long pauses, partitions, SIGTERM and drains, aimed mostly at coordinators. "Mild" ones must change no answer: short pauses, broken links,
delay and loss, and stalls of etcd or of everything. Moves ran throughout, except in the second row. These scripts are not in the tree.

| Load | Faults | Checked | Cases |
|---|---|---|---|
| 32 clients: `run`, `--detach`, `wait`, `attach`, `jobs` | Harsh | A job runs at most once; all give one status, again and again; "never began" is true | 3,300 runs and 10,000 questions |
| 16 clients, 350 jobs a second | Harsh | Status and output; no hang | 52,000 jobs |
| 13 scripts: chains of 300 forks, 60 stages, `wait -n`, rings of traps, `set -m`, `fg`, `setsid`, `xargs` | None, and mild | The output of a calm run | 8,300 runs |
| The same, with the client signalled or killed | Harsh, on both transports | It returns, and nothing is left | 1,700 runs |
| One `--request-id` through up to three nodes at once, with short timeouts and killed clients | Harsh | Each of six counters is exact | 65,000 commands |
| `vp shell`: Ctrl-Z, `fg`, `bg`, SIGTTIN, lines typed ahead | None, and mild | Each prompt and status | Over 5,000 commands |
| 60,000 children in seven shapes | One crash or drain | `vp ps` and Ctrl-C return; no other node dies | 21 runs |
| IDs, nodes, signals and times out of range | None | An error, and no daemon dies | 30 commands |

Two things looked like bugs, and we take them for Unix's own races. Ctrl-C can miss `while :; do sleep 0.01; done` between two commands: 3 times in 100, against 3 for bash and 2 for dash.
And twice, around a broken link, a Ctrl-Z typed 50 ms after `fg` stopped nothing. That one was ours after all, and [is mended](native-answers.md#a-ctrl-z-just-after-fg).
