# A reading of the tree, and a newcomer's first hour

The C++ of `src/` and most of `sim/` was read by someone who had written none of it, for oversized files, dependencies that point the
wrong way, repeated logic, dead code and hand-written things that a library does. Tests, benchmarks and documents were at first only
searched, and [read later](#the-rest-of-the-tree), by another. Times are from a 32-core machine at a load of 50 to 400.

## What `make test` did not test

It built and ran ctest, and so passed while:

- two of the four fuzzers were never compiled, since only a special build had them. The other two ran under a hand-written mutator,
  with no sanitizer;
- the tests of the web page, the metrics, the package and `pip install` skipped themselves for want of a tool;
- nothing checked formatting, lint or the direction of dependencies;
- the simulator took every core while real clusters were being held to the promised 10 s.

Now it lints, runs all four fuzzers under libFuzzer, ASan and UBSan, and installs every tool. A test that starts a cluster books four
cores, and the simulator's random run has the machine to itself. No test's limit was changed.

**How much lint.** Every check walks Boost and Abseil again for every file, so the cost goes by the number of checks.

| Checks | CPU for one file | For `src/` |
|---|---|---|
| Most of `bugprone-*` and `performance-*`, and some others | 10 to 17 s (four files) | Not run: about 50 minutes at that rate |
| **Some thirty, named one by one** | 5 s on average | 21 minutes |

The second found nothing but one false alarm, whose check was dropped. Its worth is in what it keeps out from now on.

**Layers.** No include pointed the wrong way. `tools/check-layers` now reads the picture in [architecture.md](../docs/internals/architecture.md)
itself, so that the picture cannot drift from the code.

## What was mended

No file was oversized: the longest had 311 lines. A search for repeated runs of lines gave 38 pairs, of which one was logic.
The rest of these were too short for it to see, and were found by reading.

| Repeated | Copies | Now |
|---|---|---|
| Chaining a kernel hook | 3 | `add_listener` |
| Counting down to a callback | 4 | `after_all` |
| Parsing a whole string as a number | 10 | `parse_number` |
| A node's incarnation, whether it drains, whether it takes work | 13 | `Roster` |
| Adding up resource usage; encoding a wait status; whether a signal is ignored | 3, 2, 3 | `vproc/signal.h` |
| Handing the store's answers to a turn, copied into a test | 2 | The test uses `TurnStore` |

Dead code had been written against an interface's guess at its users: a hook before each flush, a count of runnable processes, and
close-on-exec flags in the descriptor table, which every image carried and only their own test set.

## What was left, and why

- `Timers` has its own heap, and the shell its own string and variable table. They are on the path of every process, and a library's
  version was not measured against them.
- `net::Fd` and `native::RealFd` both own a descriptor. The only folder below both does no I/O.
- Some names mean two things in different namespaces: `Session`, `Claims`, `Channel`, `Resident`, `Scope`.

## In a fresh Debian 12 tree

A minimal tree had only `make`, `git` and a clean clone. `make demo` worked at the first try, in 5 min 43 s with 8 jobs. `make test` lacked no
package and skipped no test. It found two faults, one of them in the system:

- The shell's fuzzers did not link. The removal of the hand-written mutator had taken their entry point's declaration with it.
- A move of povray was refused: "it holds /proc/sys/vm/overcommit_memory". glibc opens that file for an instant when it trims a
  thread's heap, so any threaded program could be refused at random. Such a file is now opened again at the destination.

Pinned to two cores, ctest took 11.5 minutes, and one test of 85 failed: a move to a node that had just restarted was told that the node
was not answering. The likely cause is that suspicion of a dead node lasts until the next heartbeat. A move now waits for a suspect node.

A later full run, on a quieter machine, hung a client that was meant to outlive its machine. On a farm, `vp cluster up` waited only for as many
coordinators as its own machine had nodes, so it could return while the founder was still the only one, and the test then killed the founder.
That happened in 20 of 60 tries, 15 at a time. `up` now counts the seats by the whole cluster, and it happened in none of 60.

## A second reading of the tests that were changed

A test of faults that is changed after it fails needs a reader who did not change it. These had one.

| Change | Verdict |
|---|---|
| A shot's worker may die of SIGTERM between its "up" and its exit | Right in kind, since it is a plain `&` command, but **too loose.** Any fault in the job's life excused it: 273 of 313 shots in the run on 1,000 nodes. Now the fault must have begun by half a second after the last line, and ended at most 12 s before Ctrl-C. That leaves 120 |
| `vp migrate` may give 69 near a fault | **Too loose,** as a fault is nearly always near, and `vp migrate -` could say any word at all. Now it must also have tried for the documented 12 s. No move in the three records that we read gave 69 |
| The real machines' schedule restarts the etcd member that the full disk killed | Accepted: no fault and no limit was changed. The report came 0.9 s after the 12 s power loss of another member, which fits a lost quorum, though etcd's logs were not kept. But it shows that the 10 s needs etcd's majority too, which the promises now say. Real machines now see no crash while the quorum is lost; local campaigns do |
| The guards in `streams/moves_test.cc` | Stricter. The old guard stands, at the old rate of moves. Most runs of a short script must now have a move, and every run of the others |
| The set-up move of the e2e tests | Stricter. A final failure used to let the test go on, on the wrong node |
| "Cannot tell", in e2e `node_failure` | Stricter than before, but the new retry was **too loose:** its status was ignored, and a lost signal passed. Now, if the child lives, the retry must succeed and the trap run exactly once |
| The ledger's slow status | Stricter. It now proves that the inquest came first |
| The ledger's random faults | Stricter. Jobs must end before the restart that would force them to, and with their own status. It accepted a node failure for any job, and has [since been made exact](job-status.md#whose-failure) |

Three errors were planted for the first two rows. The old checks missed all three, the new ones catch them, and the three records pass the new ones.

Nothing had reached the sizes that the defaults must allow: the deepest call was 990, and queues and jobs were filled only under small limits.
e2e `limits` now reaches 1,000 calls, 65,536 queued signals and 200,000 processes.

## Excuses in the simulator's model, the fence test and the fault benchmark

Each was read against the contract by someone who had not written it. Where an excuse looked too wide, we narrowed it and ran the simulator.

| What | Verdict | Change |
|---|---|---|
| An abandoned attempt at a kill by bare number may reach a successor | **A real gap, and wider than we had said.** With the excuse kept for single processes only, 4 of 170,000 schedules failed: groups get such a signal too, and in another run a job did. All five had at most 7 PIDs a node. It needs a client's retry and the number's reuse during the call, but a retried call can then deliver twice, or after "no such process" | [Closed later](bare-numbers.md), and the excuse removed |
| "Not orphaned" may lag until rest | Enough. "Orphaned" is never excused, and at rest both answers must be exact. The hang-up of a stopped, orphaned group is checked only by scenarios | None then. The verdict was [wrong](orphaned-groups.md) |
| A failed setpgid may have taken effect, if its answer died with a node | Too wide: it covered every error | Only "no such process" is excused |
| A probe accepted a retryable error from fork | **Too weak.** Any such error passed once faults were allowed, and the probe went on, so nothing checked that the parent is woken | Allowed only on a node that is still recovering. The probe then waits, as real hosts do. New plant: `fork-never-woken` |
| The fence test with 40 threads | Stricter than the one with 3, though its threads write every 20 ms and not 3. It failed when we made the sentinel signal each process once. But it would have passed had the writers frozen earlier, when their sentinel was killed | They must be writing just before the pause |
| The fault benchmark, extended to whole machines | Every check survived. It never held the prompt to the promised 10 s | It does |
| Its status check failed in 2 of 10 real cuts | The cut had not taken hold, so the test's premise was false. Accepting either status would also pass a lost worker that was reported as ending normally | None. Those two trials count as void, not as passed |

## A third reading

The tightenings in the last two tables were made by their reader, so another has read them (65614d8, efc8435). **Each accepts a subset of what it replaced.** Two remarks: the retry of
"cannot tell" takes its weaker branch whenever the child cannot be moved, and nothing demands that the stronger is ever taken; and the benchmark's 10 s run from Ctrl-C, just after the fault.

The same reader then went through every change that others made to a test of faults, from 4ee635d to 1c379e8. `bench/modes/faults.py` and the campaigns' checks, faults and loads had none.

| Change | Verdict |
|---|---|
| The excuse for a kill by bare number is gone; the simulator's client resolves the number first | Stricter, and the client does what `vp kill` does |
| `Orphanings` replaces the old checks of orphaned groups | Stricter. The old ones let any hang-up pass in a job that had had a stop. At rest the answer is still exact |
| The model's other excuses, [narrowed](excuses.md) | Stricter, each of them |
| Three later loosenings of `Orphanings`, after it failed: an anchor that is lost and never reported; a stop dated from its call; a forked-in anchor whose exit counts until its report | Accepted, as all are far inside what 4ee635d allowed, and the first is the documented lag after a failure. **Two are wider than their reasons.** The second trusts a field that the system sets, and applies though the sender lives. The third applies to the whole group once any member was forked into it, and there a lost member excuses any hang-up that follows a stop |
| The ledger's random test knows each leader's fate | Stricter, with the same number of jobs and faults |
| The bad-input tests | Stricter |
| One loop over seeds; one way to choose a node | The same counts, and fresh seeds are still fresh |
| Half of the random schedules use the grid | More cover; the direct way has half the runs that it had |
| Scenarios, plants and `wave.pml` | No scenario lost a line, and no plant was dropped. The model follows the code, and gained five refutations |
| Two tests of real programs stop their client only after its first answer, and one waits until its write has begun | The same assertions. Before, the program might never reach the call under test |
| `silent_origin.py` can use TLS | The default and the limit are as they were |
| Replacing an etcd member, in e2e `operations` | As strict: it follows the new procedure, and still needs the new member's vote |

The changes from 1c379e8 to dcbf770 were read in the same way. `bench/modes` had none.

| Change | Verdict |
|---|---|
| `Lives::has_news` takes a child that was reported lost as ended, after seed 1911001200652 failed | **The model was wrong.** The parent ignored SIGCHLD, and began to wait 11 s after its two stopped children were lost. A third child lived, so neither a stop nor `ECHILD` was due. Linux, tried with the children killed, does the same. The seed now passes, with the same trace up to where it failed. Stricter too: a lost child no longer excuses a wait. One gap, which ordinary exits had already: a parent that *once* ignored SIGCHLD is taken to ignore it still |
| `Orphanings` dates a stop from its call only for the anchor that it names | Narrower: before, it did so for the whole group. It still trusts a field that the system sets |
| The vfork test awaits the refusal before it continues the child | Stricter in that, and it checks the exit status. **But its limit for the last line rose from 10 s to the usual 60.** The hang that it guards against had no end, so it would still fail. The 10 s is back |
| Two scenarios, `known_answers.py`, and a flag to `make` in a hosting test | Nothing was taken away. `known_answers.py` excuses any number of runs that give status 75 and no output, without checking that a node was killed just then. It now checks |

## The changes after bbeb589

A second reader judged each of these, by taking the fix out where reading was not enough. `models/` and `tests/faults` had none.

| Change | Verdict |
|---|---|
| A STOP that succeeds does not count as sure for a process that is dying, after seed 1948002142544 failed | **The model was wrong.** A group's TERM came during the STOP call and killed the process, which never stopped. Linux does the same with TERM first, and then owes no hang-up. A little wider than its reason: it also covers a process that did stop before the TERM came. A plant that drops such a process's hang-up is still caught, 20 times in about 3,000 schedules |
| `stale-anchor` crashes the node after `AskIfOrphaned`, not after 3 ms | As strict. The old one failed 5 runs of 5,000, in which the crash came before any STOP had arrived; the new one none. With the old rule planted again, each fails over two runs in three |
| Scenario `hung-up-once` and a plant replace one seed | Stricter, as a seed stops reaching its race when the schedules change. The plant fails over a third of the runs, and the sound code none of 2,000 |
| Zombies in groups; `keeps_zombies_since`; `Late`; `lost_in` | Stricter: each excuse is a subset of the one that it replaced |
| Three loosenings in 0bd2108, after four seeds failed | Accepted. Two concern only a child that was lost while its group was changing. The third, for a hang-up while a forked-in anchor or its parent is inside `setpgid` or `setsid`, gives back part of what `Late` had taken, and is inside what bbeb589 allowed |
| The simulator's client gives `begun_in` with a whole ID | No check is weaker, but the real client gave none for a terminal's foreground group, so that case was not what was simulated. It has since f775647 |
| Nothing staged a member that misses a signal because of `found_in` | With every join taken for a founding, 1 schedule in 10,000 failed. New: scenario `joined-under-new-view` and plant `joiner-founds` |
| Two tests of old disks on a farm, the replacement in e2e `operations`, two counts of processes | As strict. The counts are exact, and both tests of recovery still need the member's vote. The one that only reads a message did so before |
| e2e `old_disk` | Its tests fail with the comparison of the testimony, the check of the file's times, or the order of the logs broken. Two [faults in the guard](old-disks.md#what-we-got-wrong) had no test |
| Long writes of real programs: more calls and moves, and a `cat` in one pipeline | As strict. With its fix taken out, the pipeline's test failed 4 times of 4 |

## The rest of the tree

A second reader went through `tests/`, `bench/`, `sim/`, `docs/`, `tools/`, `python/` and `packaging/`. The Spin models, half of the scenarios and the
journal were not read. The shell's cases were only searched, for any whose oracle prints nothing or complains; each of those was meant to.

| A test that could pass for nothing | Now |
|---|---|
| The bad-input tests wrote the protocol's version as 1. When it became 2, two of them failed, and the others went on passing: their requests were refused for the version and never decoded | They ask the node. A request that is cut short must get no answer to its call, and a caller who claims root must be welcomed and then refused |
| "A detached job outlives its client" attached again within the second that any job is given | It waits two |
| The test of replay compared two checksums, so a simulator that crashed at once passed | Both runs must succeed |
| A scenario's line could end in words that nothing read, and an `after` could name a message that never came | Both are errors. No scenario had either |
| The check of the streams' rare branches passed if it found none | It must find some |
| Five tests skipped themselves for want of a tool, which ctest shows as a pass | They fail |

One plant no longer matched its code, which stops `make plants`; nothing in `make test` notices that. Two tests of real programs stopped their client before it had
answered the first write, and one of them failed for it on a busy machine. `make bench BENCH=--quick` overwrote the recorded figures.

| Repeated, or written by hand | Copies | Now |
|---|---|---|
| A loop over seeds, with two sets of variables | 4 | `tests/support/seeds.h` |
| Choosing a node; running until a violation; moving some process | 7, 3, 2 | `Cluster` and `Testbed`. Thirty traces were the same before and after |
| A pseudo-terminal for tests | 2 | The harness's |
| Taking choices from a fuzzer's bytes | 1 | `FuzzedDataProvider` |

A search of the whole tree for repeated runs gave 33 pairs. One was logic, the loop over seeds; those in `src/` are declarations and tables.
The longest file had 330 lines. Left as they are: `tests/faults` repeats constants and the shot's arithmetic, since it must not trust the code that it judges; it runs
`bench/shot.sh`, and `bench/native` uses the tests' harness. A campaign in which a check had no case says so, but passes.

## A newcomer again, and the package under systemd

In a tree made by `debootstrap --variant=minbase`, with `make` and `git`, at 4ee635d: `make demo` worked, in 5 and 6 minutes on a busy machine, and `make test` passed
91 tests of 92. The page's test needed `/etc/hosts`, which that tree lacks. It now looks no name up, and passes there. The README's script did what it says. The others did not:

- `pip install` is refused by Debian's Python. The instructions now name the package and a virtual environment.
- The Python example ran a script that was not there, and the render example happened to kill the script's own node.
- The manual pages ran their examples together on one line, and had none of the options of `vp cluster`.

Five containers under `systemd-nspawn`, each with systemd 252 and a network of its own, then followed [operations.md](../docs/operations.md): install, a user's job with real
programs, drain, upgrade (to the same build), restart, power off and boot, add a node, replace an etcd member, SIGKILL to a daemon, replace all the coordinators, change the secret, remove.
Jobs ran through all but the last three steps, and lost a process only to the SIGKILL. A restart with shells to move took 0.4 s.

| Found | Now |
|---|---|
| Debian resolves a machine's own name to 127.0.1.1, so a plan made on one of its machines gave that address to all the others | `plan` refuses, and says why |
| If its address was not there yet, as may happen at boot, systemd gave `vpd` up within seconds and for good | It tries each second for ever. With the address 14 s late, it joined |
| With the service stopped, `vp` advised `vp cluster up`, with a final status | It names the service, with status 75 |
| The guide did not say how to pass `--replace-coordinators` to a service | It does |

These containers could make no time namespace, and they shared one clock under different boot IDs. So a real program's move was at times refused, because its clock might have run
backward by the error of our estimate. One `vp drain` failed for that, and two stops took 11 and 15 s, probably in trying again. That is documented, and not mended.

## A second reader of the changed checks

A second reader, who had written none of them, read every change to an existing test or checker since cb58ec3, and asked whether the old form was wrong and the new one as strict. These are verdicts from reading, except where a run is named.

| Check | Change | Verdict |
|---|---|---|
| `Recovery.APipeOutlives…` | After seed 8 failed, it waited up to 2 s for the pipe to leave, and not 200 ms | The old form, run again, fails on seed 8 and the system is not at fault: a link probes for a lost packet after 500 ms, and a reader whose bytes die with a node is to be killed. But the new form let a sound network take 2 s too. The old script and timing are back as `APipeLeavesItsMaker…`, which allows the kill only where packets are lost |
| `Moves.ALongPipeline…` | Its last stage sleeps | The guard that failed was about the test's length. But no test then had a pipeline at full speed, so the old script is back as `AFastPipeline…` |
| `Notices.ALossIsNamed…` | It compared only the end of the notice | **Weaker, and unlisted.** It is exact again, with "probably" in the one case where a child may have exited unheard |
| `Fence.AnAgentThatWakesItself…` | Split in two after a failure | The old one was wrong: an attack that lapses leaves nothing to kill. The new one did not check that the program stayed at rest, and now does |
| `LostClient`, `LedgerTest` | A client that nobody can see has 110 s, not 10 s | Sound. Such a client may be stopped or cut off. They now bound the time from both sides, within the promised 120 s |
| `Failures`, three tests of lost homes | Status 137, and a file that survives | Sound: the promise changed. One of them expects a kill where no byte was lost, which is [a known limit](lost-homes.md) |
| `ShellLimits`, `ShellSteps` | Larger or other inputs | Sound. They follow limits that were raised on purpose, and still reach each error |
| The nemesis | Crashes begin with SIGSTOP; two more faults | As strict: the 10 s run from the stop, and the new faults displace no silent crash |
| The simulator's trials, `is_ready` and the membership faults | Gateways, a new fault, a longer wait for rest | No check changed. Old seeds now give other runs |
| The census, the canaries' status, a reader's false end | Fewer excuses | Stricter |
| The fence's, keeper's, files', ptrace's and `/proc`'s tests | Other processes do the work | The same assertions, on the processes that now matter |
| PIDs, `vp ps` fields, completions, the grid's option, plants, a file awaited | New constants and names | As exact as before |
| `ffmpeg` | Lossless | Sound, if lossy output differs on plain Linux as was reported. It still compares every byte |
| `test_ties`, a workstation's `/tmp` (unlisted) | A refusal, where it was a warning | Stricter, and what promise 8 asks |
| `test_bad_input`, the session fuzzer, `test_planted`, the detached episode (unlisted) | The newest version, new requests, a new check, `--output` | Sound. The new check has no case in the recorded history, but has a plant |
| `test_answers`, a move during Ctrl-C | The move waits and then finds no process, where it failed with 75 | Sound: without a fault, no call may fail retryably. It still checks that the program stays and ends well |
| `test_data_path`, lost large packets | A larger shot, and Ctrl-C only once most workers have spoken | Sound. If no large packet is sent to the victim there are no grounds to remove it. The 10 s and the assertions are unchanged |
| `test_agent`, a program stuck on a page | It blocks SIGUSR1 before it starts its threads | Sound: on Linux too, a signal that came before `sigwait` would kill the old one through another thread. A signal that a thread awaits counts as caught, so the short path for fatal signals is not the cause. The failure was not reproduced |
| `Recovery.EveryWrite…` | The crash is timed from the last writer's arrival on its own node | Sound. A writer that is still on the home dies with it, so the old test could ask for lines that nothing promises. The seeds, the delay and the assertions are the same, and a new one requires that the log is unfinished at the crash |
| `test_ties`, the reason in `vp ps` | It polls for the reason, where it looked once | The old one was wrong: `why` may be about a second old, as was already documented. But the new one is **weaker than that needs**: it waits up to 60 s, so a reason that is far too old would pass. A limit of a few seconds would mend it. The refusal to move is still checked at once. The failure was not reproduced |
| `test_render`, the example | Blender under `need --retry`, where it was povray in a loop | The example changed, and every pixel is still compared. **Somewhat weaker:** the loss is inferred, so a frame that ends just before its SIGSTOP lets the test pass with no retry; the node is restarted at once, where it stayed dead; and the moves stop after about three. `test_room` checks a retry directly, though also with a restart, and povray is still moved 100 times |
| `Behind.EveryLineComesOnce…` (unlisted) | Its body is a function, which seed 268 also runs | Stricter. The system was mended, and the seed that failed is kept |
| The simulator's clock for membership, `Farm::set_count`, `test_bench`, needs by name in `test_room` (unlisted) | An option to slow that clock, a shared function, more cases | As strict. Only the benchmark of a farm's day slows the clock |

Running the streams' random tests on 300 seeds, and not their usual 25 or 40, gave two failures, both of which were there before this reading.

- `Recovery.EveryWrite…`, seed 94: a writer is placed on the node that is to crash, and has not left it in time. The test was at fault, and now waits until each writer has reached its own node.
- `Behind.EveryLineComesOnce…`, seed 268: the job never ends, with four lines unwritten. Moves are asked for faster than slow routes allow, and their queue grows without bound. The process that is stuck is the one that asks to move itself.
  A request that finds a move under way is sent back to try again, in no order, so it can lose to newer ones for ever. We first suspected reports that carry output, but only 12 were sent back in 30 s. It is mended by [a line of requests](move-turns.md).

After that reading, the listing in the test of ties gets 5 s and not 60, and the test of the render example again makes sure that its frame has stopped and leaves the node dead. It still stops moving frames after three moves.

The local campaign's clean-up used to raise an exception if its stalling mount had gone, and now records that as a broken promise. A second reader found it as strict: the run fails either way, and the record is now judged too.

## The changed checks since 48d1f53

A second reader, who had written none of them, read every change to an existing test, checker, model, plant and benchmark. These are verdicts from reading, except where a run is named.

| Check | Change | Verdict |
|---|---|---|
| `models/write_behind.py` (unlisted) | The *reference* lets a file's reader be killed for lost input, if any node crashed before its first read | **An excuse for a broken promise.** A shared file must go on at the right offset. See below |
| `test_user_limits`, `Neighbours` | The balancer was turned off after the bystander was found on another node | The old one was wrong. In a run beside the fork bomb, the balancer moved both of two bystanders, and neither when it was off. But the change was wider than its reason: the balancer is on again, and only the bystander is pinned |
| `test_detached`, `Workstation` | Its rig sets `root_squash = false` | Sound, but the default that it steps around had no test. `test_access` now has one |
| `Failures.AReaderIsKilled…` | Three tests replace it | The old one was wrong: it wanted the reader of an empty pipe killed. Stricter, with eleven exact answers, and six of them still a kill |
| `Races.AReaderToldToWait…` | The pipe is exposed first | The same race and assertion. It is no longer staged for a pipe whose readers hold assurances, where the hand-over waits |
| The packet fuzzer | It switches off `PROTOCOL_INVARIANT` | As strict. All those assertions are new, no older one became one, and the simulator keeps them on. The fuzzer now shows that a damaged packet crashes nothing *past* them; a real daemon would stop there |
| The rig's `stall` (unlisted) | It returns once the mount has stopped | Stricter: a call could slip through before |
| The campaigns' attacks | One list for both | No check changed. The local campaign has twelve kinds where it had seven, so it stalls a mount and kills an agent less often, though still once in each round |
| `test_moves`, what cannot move; `test_ties`, a deleted file | The things are shared with a child | Sound: private ones now move, and are tested doing so. There are more refusals than before |
| A record lock from another node, subreapers, a program's own terminal | Tests of the feature replace tests of its refusal | Stricter. The test of a prompt message provokes it with `ptrace` |
| `test_render` | Frames move until the shot ends | Stricter |
| `PipesBehind.EveryLineComesOnce…` (unlisted) | Its body is a function, which seed 5030 also runs | Stricter. The system was mended, and the seed that failed is kept |
| `test_user_limits`, placement (unlisted) | A class of its own | Stricter: no child on the full node, where two were allowed |
| The session fuzzer, the liar, `test_bench`, `test_shell`, `farm_work`, the campaigns' logs (most unlisted) | More cases and checks | Stricter. `no_daemon_aborts` has no case in the recorded history, but has a plant |
| Plants | Their patches follow the restructured code | The same bugs, and each still fits its file. `doubter-leaves` and `stop-outlives-cont` are worded anew, to the same effect |
| `test_bad_input`, `security_test`, `test_cgroups`, `progress_test`, `ledger_test`, `test_operations`, the killed agent, statements in `sim/` | New fields and names, moved helpers, one write for a line | The same assertions, and the same order of random draws |
| The benchmark of a node's fault (unlisted) | Its victim must be a daemon of the local machine | No check changed |
| The real day's refill time (unlisted) | It counts only a frame that fits the place just freed | Not a check, but a narrower figure: it leaves out waits for a node that is kept for a wide need |

**What the model's excuse hid.** A node that alone holds a file borrows its next lines, and tells the home its count only when the loan ends. A child that had not read could leave that node with the descriptor while the loan was out.
If the node then died, the home gave the file up, and the child was killed for lost input, although its own node, the home and the file were all sound. This script did so in 8 runs of 8, with node 5 killed as `go` appeared:

```sh
{ exec <list; migrate 5; sleep 0.3; read a; read a; read a; (migrate 3; echo go; sleep 1; read c; echo $c); } & wait
```

Without the excuse, the model finds the same in `R@0: wait A | A<R@1: read, read, fork B, pause | B<A@1: move 2, say b, read, say c`. It finds nothing wrong, in that job or in 36 others,
once every move or fork from the borrowing node waits for the loan to end. The daemon did not yet do that at this reading.

**The mend.** The model's rule, taken literally, would not have been enough. There a move is one step. In the daemon the home hears of the new holder a round trip or two after the process has left,
and a busy parent can be given a new exclusive loan in between. Ending every loan of the job at each placement would also cost a round trip for children that never inherit the end, as in `while read x; do work & done <list`.
So the end is noticed where it is written into an image. Its loan becomes a shared one, by an entry that carries the count so far, and the image is thrown away and made again once that entry is safe.
The node asks for no exclusive loan of that end again while it holds it. That is the price: a loop that reads and prints, and has once sent a child away with its input, makes a round trip a line even after that child has ended.

The excuse is gone from the model, and so is its rule "a late count is not guessed", which no job can reach now. The home keeps that rule for two cases that the model leaves out: a real program's intake, and a count that has stalled.
Two new tests in `PipesBehind` fail without the mend at their first seed. A third counts the requests of a loop whose children do not inherit the list.

A shell's write that was waiting for its answer could also arrive after the report of its stop, so that its parent's next line came first. Shells now wait for it as real programs do.

## The last changes to checks before 0.2.0

Another reader, who had written none of them, read the changes after 6f045ef and ran nothing.

| Check | Change | Verdict |
|---|---|---|
| `installed.py`, `test_upgrade.py` | The fixture waits until every machine lists three coordinators | The old form was wrong, since it could kill the only coordinator. The new one is as strict. These tests no longer meet a loss during start-up |
| `test_user_limits.py` | The balancer is on, and the bystander is pinned | The old form was wrong, and the new one is as strict |
| `write_behind.py` | A file's reader may no longer be killed for lost input, and one rule replaces two | Stricter. Both old jobs are still searched |
| `farm_work.py` | The secret is changed during the campaign | Stricter. Faults avoid a machine while it takes the secret, and nothing asserts that a step overlapped a fault |
| `plants.txt` | One pattern follows its source line | The same bug is planted |
