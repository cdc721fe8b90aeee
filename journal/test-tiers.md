# Tiers of tests

**The problem.** Four of five full runs failed, three of them for one case of about 2,000, and never the same one. A run took 35 minutes, and could not pass on a small machine.
To pass 19 runs of 20, a case may fail once in 40,000, and ours failed once in 1,300.

A review found the cause. Every wait had a limit by the clock: 20 s or less in 1,000 cases, and 10 s or less in 336. Only about 64 cases ask about a time at all.
And the cores mostly idled: 48 light cases averaged 6.0 s and used a fifth of their two cores. Four at a time on the same cores, they took 89 s in place of 286, with the same verdicts.

## The tiers

`tests/cases/tiers.py` puts a case in `faults` if it uses any word that injects a fault, loads a neighbour or reads a clock, or if `timed.txt` names it. That errs towards the strict tier, which costs only time.
A line in each case would have been plainer, but a new case that forgot it would have been judged loosely in silence. The lists `timed.txt` and `rates.txt` are model-labelled, from the cases' names and first comments.

The runner now gives out the cores itself, the slowest cases first. Before, each case was a test of `ctest`, which started Python and tried `unshare` for each.

## How a wait detects a hang

| Option | Why not |
|---|---|
| Multiply every limit | The 241 expected failures are mostly hangs, and so are the waits for something that must not happen. Each would take that much longer on an idle machine too |
| The review's: fail once the limit has passed and the case is idle | A case that was starved for 8 s of 10, and then sleeps for 3 s, is idle at its limit |
| A budget of processor time | It needs a cgroup to count processes that have ended, and a case's own polling uses it up |
| **Count the time in which the case is idle** | Chosen |

Three times a second the sandbox looks whether any thread of the case is runnable or waits for the disk. Such time counts for a sixth, so a case that spins still fails, after six times its limit.
`within` and the limit of the whole case use that clock, and so do `await`, `finish` and `try`. A case's own `sleep` and `timeout` do not.

The review would also give these cases a long lease. We did not: a daemon that blocks for 4 s is a bug that any of them may show.

## What it gave

| | |
|---|---|
| 991 cases of `results`, nine at a time on four cores, with the machine's load at 100 to 400 | 13 minutes, and no failure |
| The whole tier with its controls, 48 at a time on 32 cores | 3 minutes. Three runs had [one failure each](chance-failures.md), of two cases |
| `make test`, with the compiler's cache warm | 12 minutes |
| `make test-faults` | Its scripts take 6 minutes. Its cases have not yet been timed to their end |

## Checked by somebody else

**The tiers.** The 944 cases of `results` were searched for words of time and of faults in their names and first comments, for the library's words that inject a fault, for limits under 5 s, and for clocks of their own. The doubtful ones were read.
Five moved to `faults`. Three use a mount that fails their writes, and two ask that something is not late. `cut_off` and `lose_server` now count as faults, though no case had slipped through by them.
A drain is no fault, and a wait for something that must not happen only grows stricter when its clock is slow, so those stay.

The twelve cases of `long` are run by neither target, as before the tiers. Several inject faults, and two are the only nights on a fenced farm.

**Old bugs, planted again.** Of the commits since f0d7619 that name a case, 56 small ones could still be reversed. Fourteen were taken from a shuffled list of those, half of them from the ones with a case in `stuck/`, passing over four whose own case was unclear. They were reversed in one build of 6b8ac883.
One of them mended two bugs. Only the cases that each commit names were run. Each that failed passes without the plants.

| Reversed | The bug | What its case said | Tier |
|---|---|---|---|
| 273e62d0 | A hang: a queued need that no node can meet | The shot has not ended after 15 s | `faults` |
| 00ff0f4e | A hang: a FIFO as a detached job's output | The waiter has not ended after 8 s | `results` |
| 9446d1bc | A hang: a drain's deadline beside a program that forks | The drain has not ended after 15 s | `faults` |
| 28f0a2cb | A dead daemon is reported late | The parent has heard nothing after 2 s | `faults` |
| 1b959193 | Ctrl-C of a long queue is quadratic | It took 56 s | `faults` |
| 3562eb8b | A slow client is not welcomed | Status 75 | `faults` |
| 27a8f15e | `vp attach` continues a stopped job | "continued" | `faults` |
| 0b283990 | A drained node takes a frame | It did | `faults` |
| a14138e7 | A log loses a healthy job's lines | It has 0 of 3 | `faults` |
| 46b6e631 | A restart changes a finished job's counts | 15 done, of 10 | `faults` |
| 7f000588 | A removed temporary file is lost | It has no name on the server | `faults` |
| 7ecbdf8f | A frame reads a file that root has upgraded | It read version 2, with status 0 | `results` |
| 50918c24 | Ctrl-C discards a paste | The third line went | `results` |
| 0b283990 | A drain never names busy frames | **Missed,** three times of three. With its six jobs, a moment still comes when no report is due | `faults` |
| 1ce43943 | An ignored, blocked signal merges in a full queue | **No case has it.** The simulator's random schedules had found it, and were not run | |
