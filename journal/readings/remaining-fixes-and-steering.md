# Attempts to break the remaining fixes, steering, parking and the history

Made by someone who wrote none of the product's changes, with scripts that differ from each fix's own case. Each ran once. The verdicts are model-labelled.

## Fixes that [nobody else had tried](mended-bugs-of-wrong-answers.md)

On 1c6d9aaa. The first row ran on plain Linux, on a farm's machine and on a workstation.

| Bug | What was tried | Result |
|---|---|---|
| clients-262, -265, -269, -551, -555, streams-16, -18, -590 | A full disk at three sizes, `/dev/null` as a copied descriptor, two clients on one input, six writers of 775 KB records, a reader that has gone, `zipfile`, `tac`, `tar` into its own folder, `chmod` | As on Linux |
| files-222, -229, -233, security-522 | Three jobs count under one `flock` in `/tmp`; a lock by `ln -s`; a computed path through a link; `cp -a` of a colleague's folder | Held |
| files-234 | Seven ways to name the artist's own `/tmp` | Refused aloud |
| files-505 | Four jobs append 1,280 lines by two names of one log | Held |
| files-210 | `make -j4 >log` in four ways, beside another machine's appends | One held, and three were refused aloud |
| files-87, shell-240 | Four kinds of lock, and five ways into a refused mount | Refused aloud. `--output` empties its file there before the job fails |
| programs-77 | A real SIGSTOP under `need --retry`, then `vp kill`, both kinds of SIGCONT, and Ctrl-C | Held |
| limits-4 | Three IDs, each from five machines at once, with moves and restarts of coordinators | Each came once |
| limits-5 | Ctrl-C on seven background programs | Each got the right signal |
| room-72 | A node restarts amid 400 needs, three times | One count was short by one, and `exact` was false |
| promises-12 | 1,804 writes after `wait`, with moving readers and four pauses | None succeeded |
| core-460 | A talkative program, while the client's node and five more die | Reported after 8.1 s |

## New work

| Work | Tried | Found |
|---|---|---|
| files-852 | 36 scripts | **A search of the `PATH` by `execvp` ended with 127** on the machine with the old program: 4 frames of 8. Mended by ebb95f8e |
| limits-6 | 18 looks into `/proc`, and four innocent scripts | Nothing |
| shell-6 | 12 uses of `$$` | In a lone `vsh`, `renice` and `taskset` of `$$` gave `EPERM`, and `/proc/$$/cwd` named another folder |
| streams-600, streams-21 | Nine scripts, with drains, a stopped client and Node.js | Nothing |
| `vp requeue` | 15 uses | Nothing |
| Parking | 14 scripts | A need that had read from a pipe was ended and not parked, aloud but with no reason |
| Priorities, limits, accounts, devices | About 45 uses | `vp limit --memory 16` was taken for 16 bytes. `vp ps` did not name a limit as the reason for a wait |
| The history | 3,000 frames, seven kinds of end, odd names, `--log` on a file server, a crash | Nothing |
| Output through real pipes, before it was to land | 15 comparisons with plain Linux | **`cat part && rm part` lost the part** behind a reader that had gone, and a terminal killed the agent. The design was dropped |
| Calls on paths without a stop | 26 scripts | Two older faults. **A small file with other bytes and the same size and time was used,** which 4b7d8e0a mended. And [clients-920](../bugs/clients-920.md) |
| Traps by a descriptor's number, and logs that are handed to a frame | 33 scripts, with passed descriptors, parking and crashes | Nothing. `pidfd_getfd` is refused aloud |

## Changed tests

| Test | Verdict |
|---|---|
| `Footing` and `Sighting`, for files-852; `other-jobs-append-to-a-log-that-a-client-writes` | Stricter |
| `workers-stop-within-1-s-though-the-workstations-node-is-silent` | The same limit. Its old form showed something real, which stays: a handler that first uses a path on its own disk waits for a silent model |
| `LossyLinks.TheSteadySeatStaysWhenTheStoresLeaderMoves` | As strict, once the first naming was put back |
| `endings_test` | It refused `--evict park` only because that was not built |
| `Progress`, with the history | Stricter. `RecordedStore.HasItsJobs` had lost three lines, which are back |
| The fixtures of `Placer` and `ShotCrossings`, five cases that encode a request, `faults/devices.py` | The same inputs and limits |
| The page's requeue in `e2e_watch` | It still demands the frame's old place in the queue, which is all that is promised |
| The census of the campaigns | **Loosened** by one idle spawner for each daemon that has a file server. So is the promise check's |

## The cases of `answers/`, three times running

On 1c6d9aaa, the 86 that `make test` has ran three times, each time with their controls. Two rounds passed. **In the third, two cases and one control failed.** Two more had failed in a run of the whole suite.

| Case | Cause | Now |
|---|---|---|
| `watchers-outlive-a-restart-and-a-change-of-the-secret`, and its control | [clients-884](../bugs/clients-884.md) | Mended |
| `twenty-thousand-queued-frames-may-each-have-a-log` | Its `rm -r` met a new file. We take it that the last frame had yet to open its log | It first demands all 20,000 logs |
| `need-is-retried-though-it-inherits-an-unread-stdin` | It could cut off the machine on which it then asked | It asks on another |
| `full-store-is-named` | It freed 1.5 MB of 4 MiB, and the alarm came back within seconds | It raises the quota, as the manual says |

On f1b15ef1, the first 20 of those cases, which include these four, then passed three times running with their controls.
