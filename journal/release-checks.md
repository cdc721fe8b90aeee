# The checks of versions 0.3.0 and 0.4.0

A section is about 0.3.0 unless its heading says otherwise.

## As a new user

These followed only the documents, on f07d405f and four cores. Each ran in the cases' sandbox.

| Trial | From | Result |
|---|---|---|
| `git clone`, `make` | | It built with no warning. Every package was already installed, so installing them was not tried |
| The README's first script, with a move and a killed node | The clone as root, and the package as a user with no account | As described |
| `make demo`'s command | The clone | It passed in 10 s, with 128 nodes |
| [Your shot](../docs/your-shot.md), with six Blender frames | Both | **The example was wrong** for a scene that is not set to PNG. It wrote other files than its `-o` named, so `vp resume` rendered them all again, and said so. With `-F PNG` it renders only the missing frame |
| `examples/render`, with fewer and smaller frames | Both | As described, with a killed node and `vp resume` |
| `dpkg -i` and `dpkg -r`, on overlays | The package | Both worked. There was no systemd, which `make test-debian` has |

Scripts were then saved with CRLF, CR, a byte-order mark, UTF-16 and no last newline, under four first lines. We also tried 28 spellings of options and 16 of `vpd.toml`.
Each worked, or gave an error. Three results are poor, and were left:
- A script with a byte-order mark runs, after its shell has complained of the first line.
- A `#!` script in UTF-16 gives only "Exec format error", and one with CR alone gives "No such file".
- A bash script with no `#!` runs in `vsh`, where `{1..3}` is one word. The page now says which shell runs a script.

The manual also had a sentence that was cut short, three values of `$WAIT_REASON` missing, and a claim that a job fails whenever its reader is killed for lost input.

`make software`'s command passed all 25 tests on b3a40e31, in its one run.

## Changed tests, read by a second person

| Change | Verdict |
|---|---|
| `sim/plants/run` | Every plant must still be caught. **The control is shorter:** the sound simulator runs each search only as far as its catch, or for 100 seeds, where it ran 50,000 of each workload |
| The placer's harness, `writer_test.cc`, `fleet.*`, `test_bulk.py` | As strict, or stricter |
| The promise check's `trials.py`, `farm.py` and `nemesis.py` | They add faults and drop none. One new call feeds [an excuse that is declared](promise-runs.md#with-every-promise-of-lasting-work-judged) |
| `progress_test.cc`, the case of a client that returns to a hung-up job, `test_write_behind.py`, `late_write.c` | As strict, or stricter |
| `random_faults_test.cc` | It now allows the one view that ends a node's probation. Its first form allowed more, and was tightened |
| `test_history.py` | Unchanged, but **under the sanitizers it no longer tests a frame's peak memory** |

## Under the sanitizers

The preset `sanitize`, on a busy machine. The options of `tools/with-sanitizer-reports` were linked in, so that a process with an empty environment would report too.

| Run | Source | Reports | Result |
|---|---|---|---|
| The 59 files of real clusters and real programs, three at once on four cores | f07d405f | None | 56 passed. **`e2e_history`, `e2e_write_behind` and `native_moves` each had a failure** |
| The three cases of parking, and eight rows of `bench/tax`, for the screening thread and the pumps | b3a40e31 | None | All passed |
| The same files with the mended tests, but for `e2e_package`, twelve at once on twelve cores | b3a40e31 | None | All 58 passed |
| The 18 unit programs | b3a40e31 | None | 13 passed. **`client`, `ledger`, `membership`, `room`, `streams` were stopped unfinished,** for want of time |

Mends that came after b3a40e31 have not run under the sanitizers.

| Failure | Cause | Mend |
|---|---|---|
| A frame's peak memory was 243 MiB | Linux counts what a process had before its exec, and the sanitized helper has 250 MiB against 5 | The bound allows for that, so this build does not test the peak |
| A job whose line SIGKILL had passed gave 1 | The test was wrong. A kill within 250 ms of the line passed nothing. After a later one the job ended while its client was stopped, which is to fail. A delay of 0.7 s shows it in any build | It waits until the client's silence is noticed, and the job outlasts the stop |
| SIGTERM did not end a writer whose client was stopped | The test was wrong. It could stop the client between its printing of the first line and its answer, and an exit then waits. We forced that: 12 of 12 waited | The program first waits for that answer: none of 12 |

Two more things are out of the sanitizers' reach. `e2e_memory` is skipped, since they keep freed memory.
And they keep state for each thread, so the sanitized zygote shares no memory with its children, and has no threads that load filters.

## The fault campaigns

Each shared its machine with compilers or other tests.

| Campaign | Build | Seed | Result |
|---|---|---|---|
| `faults-farm FARM=largest` | 88c6e0a6 | 296188819 | **Failed,** and was stopped unjudged: [the nodes swamped etcd](overload.md#four-thousand-nodes-swamp-etcd) |
| The same, for 180 s | 2a7ddef5 | 700606376 | **Failed,** and was stopped unjudged: the farm stayed overloaded. It has not been run since clients' searches were slowed |
| `faults-work` | dfb30f1c | 773928638 | All 22 checks held, through 45 faults |
| `faults-rig` | dfb30f1c | 1055015946 | All 24 checks that had cases held, through 45 faults |
| `faults-farm` | 7613240f | 696497641 | **Failed.** In 567 faults, the daemons of nodes 684 and 999 crashed with SIGSEGV. That broke five checks, and the other 19 held |
| `bench/night.py` | 7613240f | 9901 to 9910 | All ten passed, and none wasted any work |
| The promise check on one machine, at -O1 | deb7f510 | 1410103 | **P80 broke** for one shot of 52, while nodes kept pausing. P133 held |

That seed was repeated to try a mend. [Its first run](promise-runs.md#for-version-030) had two jobs whose counts grew when nodes died a minute after their ends.
By reading, the mend of [room-72](bugs/room-72.md) took a need that its node had forgotten for one that was never reported. Testimony now adds no attempt to a closed share. No simulation stages that.

## Fresh seeds for room

`make test` gives three simulated tests of room new seeds, so a rare bug fails it by chance. One such failure was [room-708](bugs/room-708.md). Some thousands more seeds found the three of [room-709](bugs/room-709.md).
After their mends, at dfb30f1c, 12,001 seeds of `EndingsUnderFaults`, 4,000 of `RoomUnderFaults` and 1,200 of `ParkingUnderFaults` passed.

## The sanitizers for version 0.4.0

We ran the parts of `make test-sanitized` side by side, on five cores that also ran cases and simulations. The source was from before this version's last mends. **There was no report.**
The build took 4 minutes on 32 cores (89 minutes of processor time) and 13 GB.

| Run | Result |
|---|---|
| 14 of the 19 unit programs, whole | All passed |
| `client`, `membership`, `room`, `streams` and `ties`, with a process for each test | All 541 passed, in 61 minutes of processor time |
| `client` in one process | **Stopped unfinished** after 20 minutes of processor time, where its tests took 12 apart. One sample found it in ASan's table of stacks, which only grows. That is our guess at the cause |
| The 61 files of real clusters and real programs, three at once | 55 passed, in 45 minutes. `e2e_memory` skips itself |

| Failure | Cause | Afterwards |
|---|---|---|
| `e2e_gateways`: 11 nodes were called, and 10 are allowed | It [counted connections from the farm's start](chance-failures.md#connections-that-the-farms-start-had-left) | Its replacement passed twice |
| `e2e_package`: no end in 900 s | The stripped programs have 1.2 GB, and it had reached the Debian package | That package is now not compressed. Its five tests passed in 415 s, with 155 s of processor time |
| `native_moves`: no end in 900 s | Slowness. Its first 19 tests had passed | The other 12 passed, in 400 s in all |
| `native_output`: a write was cut in two | Our mistake: the test was newer than the build, which lacked its mend | Not run again |
| `e2e_streams`: a job of about a second ended before any of its processes had been moved | Probably slowness: `vp --version` alone took 0.5 s, and a move needs two commands | It passed twice on quieter cores |
| `native_copying`, in `test_all_at_once_as_another_user`: "its agent was lost: it was killed, or crashed" | **Unknown.** There was no report, though that user's processes can write one. We found no fault or kill for memory in the kernel's log | It passed 6 of 6 |

## Real NFS and systemd for version 0.4.0

The cases of `make test-debian`, on NFS 4.2 and on 3 with `lookupcache=none`. Two to four guests shared six cores with other tests. None of these builds was the final one.

| Build | Cases | Result |
|---|---|---|
| Before the two mends below | The six `late-writes-*` | Five passed. None of the 14 forms was spoiled, on either mount |
| With [keeper-6603](bugs/keeper-6603.md) | `kept-night` | All 30 faults and the upgrade, with every check. **Its clean-up failed** |
| With [keeper-6604](bugs/keeper-6604.md) too | `kept-night`, with its clean-up replaced | Passed, in 21 minutes. Each frame began once |
| The same | The 14 forms, `late-writes-leave-no-lock` and the new case of keeper-6604 | Passed |
| One of those two | The other 50 | 47 passed, two failed, and `seeded-changes` did not finish. |

| Failure | Cause | Afterwards |
|---|---|---|
| `late-writes-leave-no-lock`, in its set-up: its one picture had been sent before the cut | **Not shown.** The kernel may send at any time, and with one picture the case has no slack. Its checks held | It passed in the one later run |
| `kept-night` could not put the first package back | The case was wrong. A daemon takes no farm back to an earlier protocol without `--replace-coordinators` | It now gives that |
| `lasting-work`: two frames were not parked, as each "shares its offset with another process". They started afresh, and said so | **Not shown.** Each forks every 2 s, and the child then closes that file. By reading, parking waits for that to pass just as [a move does](bugs/chance-8101.md), for some 300 ms, which an emulated child may outlast | It passed in the one later run. Not mended |
| `requests`: a warm frame on 4.2 made 451 requests for its imports and 70 for its textures, where 354 and 56 are allowed | **Not shown.** It [failed before 0.3.0](real-nfs.md#before-030) too, with 381. In a slow guest attributes expire within one run, but a real rise is not ruled out | Not run again |

On the host:

| Run | Result |
|---|---|
| `make test-upgrade`'s command, with keeper-6603 | Passed. The target did not build the imitation of NFS, and so failed in its set-up on a fresh checkout. It now does |
| `ten-thousand-pictures-are-whole-after-fifty-cuts`, with both mends | Passed, in 11 minutes on two cores |
| That, with the gate and the discard made to do nothing | Failed twice in its first shot, with status 1. We take that for the notice of a machine that could not be fenced, but did not read it |
| That, with the warden also made to believe that its gate had held | Failed in its first shot: status 0, and a picture with rows of two runs |

## The test targets for version 0.4.0

All were run on 32 cores. The last two fixes are [keeper-6605](bugs/keeper-6605.md) and [promises-5301](bugs/promises-5301.md).

| Run | Build | Result |
|---|---|---|
| `.ci/run` from a clean clone, with warm caches. At times up to four cores had other work, at low priority | Before the last two fixes | Passed in 34.4 minutes, of which `make test` took 9.6 |
| `make test` once built, with a busy loop on each of 8 cores, and 60 other cases in its first half minute | Final | Passed in 7.6 minutes |
| The tier `results` as `make test-strict` runs it | Final | Passed in 4 minutes: 943 cases, and 65 expected failures |

`make test-strict` runs the tier `faults` just as `.ci/run` does. **Its tiers `rates` and `long` were not run,** but for the night of ten thousand pictures above. Nor was `make test` run on two cores.
