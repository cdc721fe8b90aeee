# Checks of the mends to 0.3.0

## At 1,000 nodes

On one machine of 32 cores, with [membership on its own thread](busy-nodes.md), and before the mends to the operator's tools and the clients.

| Run | Result |
|---|---|
| The main job at full size, 20 trials, three times on one farm, while `vp ps --json` listed that in a loop | All passed, and no node was declared dead. A listing of 800,000 rows took 3 to 4 s. Ctrl-C's medians were 28, 23 and 21 ms, and its worst 0.7 s |
| Forty shots that begin and end together, with no competing load | Passed. 0.3.0 can pass that too. The project's case adds spinners, and has not been run at full size |
| `make faults-farm`, seed 915872798 | 567 faults, no crash, and no check failed. The slowest report of a crash took 5.9 s while there were majorities |

The main job's three runs beside that loop passed again on 6806d575, with seeds 21 to 23 and no node declared dead. Ctrl-C's medians were 21, 23 and 32 ms, and its worst 0.9 s.

On e7b3fb77 it passed once more, with seed 41, 51 listings and no node declared dead. Ctrl-C's median was 35 ms, and its worst 0.8 s.

### A campaign that failed

`make faults-farm` on e7b3fb77, with seed 40001, made 569 faults. No daemon crashed, and no signal, exit, status or byte was wrong. The slowest report of a crash took 6.1 s while there were majorities. Three checks failed.

| Check | What happened |
|---|---|
| `no_healthy_node_dies`, 16 cases | About 190 s in, after two coordinators had crashed, daemons logged waits of up to 6.4 s for a processor, and etcd's syncs took over a second. The load average ended at 257 |
| `only_struck_nodes_are_blamed`, 11 | Those that we read named the same nodes |
| `jobs_end_with_their_status`, 9 | Jobs whose clients were killed ended by SIGKILL, and not by SIGHUP. That was our mistake: the campaign ran under `nohup`, so its jobs rightly ignored SIGHUP |

We did not record how much time the host took from this virtual machine, which has at times been a quarter. So we cannot say whether the host or a mend since seed 915872798 is to blame.

The same seed on 919837da made 561 faults, and no healthy node died. The host took 6% on average. Only the check that `nohup` spoils failed.

## What they cost the main job

The main job ran for 30 trials with seed 7, on 1,000 nodes and an idle machine of 32 cores. 949b455b and 0d0c4c9c took turns, three times each.

| | 949b455b | With the mends |
|---|---|---|
| Ctrl-C, median of each run | 19.3, 18.9, 19.8 ms | 20.8, 20.1, 21.3 ms |
| Ctrl-C, worst | 22.9 ms | 25.8 ms |
| Ctrl-C in the middle of a launch, worst | 35 ms | 66 ms |
| Launch, middle run | 65 ms | 70 ms |
| Processor time, middle run | 318 s | 354 s |

Later 949b455b and efe2316a took turns likewise, on another machine.

| | 949b455b | With the mends |
|---|---|---|
| Ctrl-C, median of each run | 21.3, 20.4, 20.2 ms | 22.4, 21.7, 21.3 ms |
| Ctrl-C, worst | 26.0 ms | 29.7 ms |
| Ctrl-C in the middle of a launch, worst | 41 ms | 66 ms |
| Launch, middle run | 70 ms | 74 ms |
| Processor time, middle run | 350 s | 382 s |

Then 949b455b and a8e412b2. Ctrl-C's median went from 21.4 to 21.8 ms, and launch from 72.6 to 74.0 ms. The worst stop in the middle of a launch rose from 33–43 to 52–77 ms.

Last, 949b455b and 69746117.

| | 949b455b | With the mends |
|---|---|---|
| Ctrl-C, median of each run | 19.6, 20.0, 21.5 ms | 22.1, 21.5, 22.1 ms |
| Ctrl-C, worst | 25.6 ms | 27.4 ms |
| Ctrl-C in the middle of a launch, worst | 49 ms | 74 ms |
| Launch, middle run | 70 ms | 76 ms |
| Processor time, middle run | 349 s | 387 s |

No mend was timed alone.

## The promise check

Two runs on 0.3.0 itself, on four cores. Seed 120071, with five of the plots, found 146 promises held and P15, P31 and P182 broken, which nobody has reproduced. A run with every plot was stopped after 585 s, with no verdict.

Two more ran on 4dd4b211. Seed 2200001 was cut off at 700 s, and is void. Seed 2200002, with five plots, was valid, and broke P13 and P18 once: on full cores a job appended only 20 lines a second to a far log.
An independent checker made seven runs there with 439 jobs, and found [core-2200](bugs/core-2200.md), [core-2205](bugs/core-2205.md) and [core-2206](bugs/core-2206.md).

## Nights

An independent campaign with edits, evictions, parking, resumes and faults ran on 4dd4b211, with seeds 2201 to 2211 and 2,727 attempts. Every picture equalled a clean render's.

## What the tests of the mends taught

Every independent test of a mend found regressions, although each mend had passed its own cases and those near it.
Most came from a rule that was made stricter, and then caught ordinary work too.

## The promise check at cab8b7c3

An independent tester ran it on 14 nodes and four cores. Seed 30001 was void, since it starved those cores. Seeds 30002 and 30003, with fewer clients and kinds of fault, were valid and broke no promise.

## The promise check at 7cfc0443

An independent tester ran it on 12 nodes. It did not pass.

| Seed | Rig | Result |
|---|---|---|
| 530011, 530012 | Three cores each | Void, since they starved |
| 530013 | Separate machines, 78 faults, 4,758 jobs | P113 broke: [promises-5300](bugs/promises-5300.md). Five logs and a torrent were late on full cores (P13, P18). An append gave `EIO` at a crash (P106), probably [promises-1](bugs/promises-1.md). A `vpd-will` died of SIGHUP as a cut healed (P51). A file had 1,800 whole lines, though its writer's last report said 1,760 (P20, P107), which we take for a false alarm |
| 530014 | One machine, 57 faults, 1,695 jobs | `vp usage` left out an attempt that was lost, and not `exact` (P182). Two drains with a deadline of 3 s took 10 and 14 s, mostly removing ended jobs' folders (P177) |
| 530015 | Separate machines, no faults | P113 broke again |

Only P113 was reproduced.

## Under the sanitizers at 724b250f

**They reported nothing.** All ran on four overloaded cores. `vpd`, `vsh` and the unit programs were sanitized, but **`vp` was not**. The options of
`tools/with-sanitizer-reports` were linked in, since a case has an empty environment. A SIGSEGV that we sent to a daemon showed that a case's reports arrive.

| Run | Result |
|---|---|
| `client`, `membership`, `streams`, with one or two seeds a test | 105 of 116, 92 of 104 and 158 of 161 passed. Four failed a sum over all their seeds, which one seed does not meet. The other 22 were stopped or left out as too slow, most of them at large sizes |
| The e2e and native files but `bench`, `memory`, `package` and `upgrade` | Five files had failures: see below. The cgroup limits were skipped |
| 267 of the newest short cases | 182 passed, and 85 of open bugs failed as expected |

| Failure | Cause |
|---|---|
| `native_hosting`, two tests of a core dump | We ran it with SIGQUIT ignored. Without that, both pass |
| `e2e_user_limits`, a storm of group signals | Its job was not ready within 60 s |
| `e2e_gateways` and `e2e_trace`, one test each | Not traced. The cores were at their busiest |
| `e2e_agents`, the path for which a real program waits | It failed 4 of 6 runs. It judges the first reason that `vp jobs` gives, which twice named the job's scratch folder. Once no reason came in 60 s, which is **unexplained** |

## The promise check at 8f6587d8

An independent tester made seven runs, each on three cores of a crowded host. It did not pass.

| Run | Result |
|---|---|
| Four with the testers' own loads: 119 faults, about 23,000 exits | Five flags, all explained |
| `tests/promises/check`, seed 910901 | Void, since it starved |
| Seed 910905, 20 clients, 20 faults | Five jobs had not ended after 25 s of calm (P13, P18), one with a shell asleep beside its zombie child. An attach crawled (P63). A signal took 4 s (P15, P31). A node restarted itself once its scratch had not answered for 15 s (P41), and a program was killed for its agent's silence (P51). Not traced |
| Seed 910906, 7 clients, 40 faults | Nothing broke |

## The main job at 8f6587d8

It passed three times running at 1,000 nodes, with ten trials each, beside a loop of `vp ps --json`. All 114 listings succeeded, and no node was declared dead.

In three alternating runs of 30 trials against 0.3.0, Ctrl-C's median was 20.0, 28.5 and 29.5 ms against 18.2, 18.8 and 28.3. Processor time was 346, 432 and 418 s against 303, 341 and 393. Only the first pair had a quiet host.
