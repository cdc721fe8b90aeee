# The figures and checks of version 0.2.0

Times are in ms. Every status of every trial was right. The code measured is f94fbda. What came after it mends faults and renames things, and was not timed.

## Forty machines

One sitting, in this order. Two machines were lost together in a first run with one node on each. vproc reported both, and that run was repeated on their replacements.

| | Trials | Ctrl-C p50 / p99 / worst | Mid-launch p50 / worst | Launch p50 |
|---|---|---|---|---|
| The bare network | 300 | 9.2 / 20.2 / 41 | | |
| **25 nodes a machine** | 300 | **33.8 / 62.9** / 106 | 45.0 / 83 (p99 77.5) | 88.0 |
| The bare network | 300 | 8.9 / 17.5 / 21 | | |
| **One node a machine** | 45 | **33.3** / - / 47 | 46.0 / 60 | 90.1 |
| Erlang | 40 | 40.4 / - / 88 | | 272.6 |
| cb58ec3, one node a machine | 30 | 47.8 / - / 64 | 55.2 / 90 | 79.7 |
| cb58ec3, 25 nodes a machine | 24 | 65.5 / - / 79 | 99.3 / 145 | 127.4 |

Of the moves aimed at the shot, 7,844 were made and 14,656 found their process gone. That share is higher than at cb58ec3, presumably because [a move now waits for 200 ms after a Ctrl-C](farm-second-pass.md).

## One machine

Three alternating runs of 100 trials, with 1,000 nodes on 32 idle cores.

| | Launch p50 | Ctrl-C p50 | Ctrl-C p99 | Worst | Mid-launch p50 |
|---|---|---|---|---|---|
| cb58ec3 | 60.6, 59.2, 61.3 | 20.4, 19.6, 20.1 | 27.2, 25.3, 24.7 | 29.8, 53.3, 25.0 | 44.2, 37.9, 35.7 |
| f94fbda | 68.4, 63.5, 65.9 | 21.4, 20.9, 21.2 | 26.0, 24.3, 26.1 | 26.5, 25.7, 26.7 | 33.1, 33.0, 35.8 |

The 99th percentile is the same. The launch is 9% slower, the median Ctrl-C 5% slower, and the whole run used 10% more processor time. [Waking fewer nodes](one-machine.md#a-busy-writer-wakes-only-one-node) seems to have halved
the gap in the launch, which was 11 ms in another sitting. With no other shots that gap is gone, so what remains probably grows with the processes that a node holds. We have not found it.

Against the baseline, 3fd4f9a, in three alternating runs of 30 trials: the launch took 69, 67 and 66 against 188, 178 and 180, and the median Ctrl-C 21.5, 21.4 and 21.4 against 33.5, 32.5 and 31.4.

## The package under systemd

Four virtual machines, each with systemd 252 in a PID namespace, installed the package and followed [the guide](../docs/operations.md). An ordinary user's bash script ran eight real
programs under `need`, while one machine had the package installed again, was drained and had its service restarted. All eight gave status 0.
We did not check that one of them was on that machine. The package was built before the last fixes.

## Upgrades

Writing the test of a build that cannot join showed a way for it to do harm. A coordinator takes its place back through the store alone, so a build of another protocol would have been counted in
a majority that it could not talk to. The record in the store now begins with the protocol's version. We found that by reading, and did not run the test without the check.

That test failed once in `make test`, and of twenty runs side by side, nine failed, ten ran out of time and one passed. It was wrong: it killed node 3 as soon as all were up, which may be before the second and third coordinators
have been appointed, and so it sometimes killed the only one. It now waits until every machine reports three, and its checks are unchanged.

## Layouts

The codec goes by position, so a changed struct needs a new protocol version. Most messages are private to one source file, so no test can list them. Describing each type at run time would have cost every
daemon memory, and the debugging information that we build has no types. Instead the decoder names an empty function after each struct and its fields, and `tests/layout` reads those names from the symbol table.
It cannot see two fields of one type change places.

## Sanitizers

The first run of real clusters under AddressSanitizer reported ten faults on the stack. We take them to be false: an agent changes stacks, and had not told it. With that mended, 52 files of tests ran to their end with no report,
but nine had failures. We traced two causes, and both were the sanitizers' own. A starting program ran on a stack that AddressSanitizer did not know, and the check of virtual calls writes to a pipe, which is trapped.
With the first mended, five of the six failures that we repeated passed, and the sixth showed the second cause. The mend for that has not been built or run, and `make test-sanitized` has never passed in full.
Nor have we run `make check`, or built the presets `debug` and `coverage`.

## The fuzzer of packets

A run on another machine found what ours had not: a damaged packet left a record with no birth, and `kill` then asked for its owner until the stack overflowed. After the mend, 490,000 runs found nothing, nor did five more minutes on f94fbda.

## Ten million schedules

A first campaign of about ten million, at bed092c, had 14 failures by the time we last looked, when five machines had not finished. The ten that we traced had [one cause](faults-found.md), which is mended. A second, of 10,080,000 at f2f102a, had **one failure, which is not mended.**
With seed 1007400026096346, a stopped process is moved into another group by its parent. Another process joins that group and leaves it by `setsid`, and the first is left stopped in an orphaned group.
Linux hangs up no group for `setpgid` or `setsid`, but we say that we do. We have not established whether the core or the model is at fault.

## A stalled path that was not named

In one run of `make test`, `vp jobs` named no path for a stalled write. Run 28 times side by side, that test failed 4 times, and each time the path was named 0.7 s later. A node told only the first coordinator,
so we suspected a change of which one is first. It now tells them all, and 32 runs of 32 passed. The test is unchanged.
