# How we know that it is `sh`

**The problem.** Users' scripts must run unchanged, and a shell written from the standard will be wrong in ways that its author cannot think of.
So we leaned on oracles: dash first, since it is Debian's `sh`, and `bash --posix` where we depart from dash.

**Our own scripts.** `tests/shell/cases` has 628. They are compared with the oracle at test time, so no expected output can go stale; 25, on our
extensions, state their output instead. All run plainly, and again with every process restored at every step. The 592 that use no real program also run on a
simulated cluster with one instruction a slice and a move about every 200 µs; we ran that with more than ten seeds.

**The Oils spec tests,** run once from outside the project with a small runner of our own. Of the 1,622 cases that are compared with dash, dash 0.5.12 passes 1,561 here.
We pass **1,532 of those (98.1%)**. That counts a case as passed if we give either the result recorded for dash or the one recorded as right; by dash's alone it is
1,498 (96.0%). The 34 between are mostly features that dash lacks, such as `$'...'`, `pipefail` and `wait -n`. The 29 that fail, by file and index from 0:

| Cases | Why |
|---|---|
| `command_` 9, 10, 12 | We do not cache the search of `PATH` |
| `builtin-process` 21, 25 | `ulimit` does not bind the shell itself |
| `builtin-set` 12, `var-op-len` 1, `xtrace` 7, `sh-options` 1 | We have `$'...'` (without `\u`) and `pipefail` |
| `blog-other1` 1, 2 | A program reads the rest of a script on standard input, as POSIX says; dash has read ahead |
| `arith` 40, `builtin-trap` 0, `builtin-kill` 15 | We follow POSIX: `set -u` in arithmetic, `$(trap)`, and `kill %%` without job control |
| `builtin-meta` 3, 4, `builtin-type` 2, `builtin-eval-source` 21 | dash takes a directory or a plain file for a command or script |
| `builtin-meta` 2, `builtin-getopts` 6, 22, `redirect` 8, `bool-parse` 1, `glob` 19 | Unspecified or erroneous use, where we chose otherwise |
| `builtin-cd` 14, 26, 27 | An inner `vsh` keeps the logical directory; `strace` sees two processes; no `chdir` |
| `builtin-trap` 27 | A background `vsh` may trap SIGINT |
| `bugs` 28 | A `vsh` started by a real program could not start programs of its own. It now [can](native-moves.md); the case has not been run again |

**Random scripts.** A throwaway generator made 12,000 scripts of nested expansions and control flow. 11 differed from dash. In 7 of those we agree with bash (dash
crashes on `test 2 -a`, for one). In the 3 where both oracles agree against us, a trimming pattern assigns to the very variable being trimmed, as in `${u%%${u=x}}`:
we read the variable after the pattern, not before. We left that. All 890 `#!/bin/sh` scripts on the machine that dash parses, we parse, and an autoconf `configure` ran alike.

**Fuzzing.** Random bytes would stop at an image's checksum. So the image fuzzer takes the real image of a process at some step of a script, damages it,
gives it a good checksum, and then *runs* whatever is accepted. The script fuzzer checks that each command compiles the same from its travelling text, and runs it too.
Under ASan and UBSan, with two workers each:

| Fuzzer | Time | Runs | Found |
|---|---|---|---|
| Scripts | 30 min, then 9 on later code | 0.75 and 0.18 million | Nothing |
| Images, at first | 3 min, with three workers | 0.3 million | A use after free in the streams: an image named a pipe that the node only made later |
| Images, after that fix | 20 min, then 9 on later code | 1.3 and 0.59 million | Nothing |
| Images, at `217cd1a` | 8 min, with four workers | 0.95 million | Nothing |

libFuzzer's default schedule spent over 70% of the time on its own tables here, since a whole node gives tens of thousands of features. `-entropic=0` took the image fuzzer from 45 to 325 runs a second.
