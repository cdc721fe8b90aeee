# The rules for frames, folders and signals, read and used by somebody else

The reader wrote none of the code. It covers the changes since 9c80b441.

## Nights

`tests/cases/lib/studio.sh` has shots in vsh, bash, Python and make, of two users, on caching mounts that are reached by the network. Each row of a picture is marked by the run that wrote it, so a mixture shows even where two runs would write the same.

| Case | Build | Result |
|---|---|---|
| `ten-thousand-pictures-are-whole-after-fifty-cuts` | 1b558cf8 | Passed, in 10 minutes on two cores. 10,162 renders made 10,000 whole pictures |
| The same | That, with the gate and the discard made to do nothing | Failed in its first shot: one picture had the table and three rows of a lost run, and three of its retry |
| `shots-of-four-kinds-are-whole-after-faults-of-every-kind` | 9c80b441, with a stopped mount for a cut | Failed: bash's bare `wait` gave 0 with half a picture |
| The same | With fencing, and before the rule for lost needs | Failed in the same way |
| The same | 1b558cf8, da27a694 with two other seeds, and af64130e with its folder declared | Passed |

Both take minutes, and are run by `make cases`. Neither was run 20 times, and the longer one has not been run since folders are declared.

## Use from the manual

About 100 forms were tried on five machines with caching mounts: captured scripts and inputs, logs under `-o`, missing outputs, checkpoints through a cut and nine attempts, loops, pools, local places and declared folders. Two went wrong:

- [checker-7101](../bugs/checker-7101.md): a job wrote under a bare mount point, with status 0, before its folder was declared.
- [checker-7102](../bugs/checker-7102.md): a frame whose input is in a local place is rendered again.

These are as documented, but would hurt. `vp cluster mark FOLDER`, on a machine where that is a bare mount point, closes every machine that has it mounted, and gives all work to that one.
By the manual, whoever may remove a folder's marker can close the farm. The notice of a missing `-o` does not name the file.

The check of the promises was begun on two shared cores, where it wants three idle ones. It was often starved, and had not ended after 19 minutes, so it shows nothing.

## Old bugs, planted again

The fixes of eleven old bugs were reversed in one build of 1b558cf8. Each one's case failed in its tier, for the reason that it names, and passed without the plants. Only those cases were run, two or three at a time on two cores.

| Tier | Fixes that were reversed |
|---|---|
| `results` | 106126ed, 974e0e61, fb23dbd5, b48e61e9, and 00ff0f4e, which is a hang and was caught in 17 s |
| `faults` | f682d659, 0e27fd28, afa89ba4, 41ff29fa, 227c6002, 2092aab9 |

They were chosen since they still reverse cleanly, so they are small, and only one is a hang. A twelfth, 3407998f, had only a case that was then an open bug's, and is not counted.

## The tiers

The 1,030 cases of `results` were searched by their words and their first comments, and not read one by one. Eighty-five moved to `faults`. They stopped a daemon by its PID, stopped or killed a client,
filled a disk, staged an error, or raced with `--grace`, `--timeout` or `--evict`, which go by the clock. No limit changed.

## Changed tests

| Change | Is it as strict, and does it reach its question? |
|---|---|
| Lost needs: three cases became `lost-need-fails-its-job-unless-that-allows-loss`, and nine take `--allow-loss` | Yes. It asks both ways of 30 scripts. The few forms that went had only probed the deleted reading of bash's tables |
| `job-is-resumed-once`, the detached job's list and pipe | Yes, under the new rules. One of the askers must still get the one successor |
| The second Ctrl-C, the turnstile and its pacer | Yes. The first now also asserts that no verdict was awaited |
| Checkpoints: about twenty cases keep their work in `$VP_CHECKPOINT` | Yes. `another-commands-output-is-not-offered-as-a-checkpoint` and `inner-need-does-not-resume-from-an-old-picture` never write there, so they show only that outputs give no `VP_RESUME` |
| A token from a named FIFO, and an unfinished frame at an upgrade | They ask for less, since less is promised. The changelog says so |
| Restoring etcd: eight cases in which the store came back by itself | They ask for less: it now waits for `vouch` or `restore`. At first any failure of `vp cluster up` passed for that wait. Now the wait and the named command are required |
| Local places and drains | Yes. Each keeps its question, with a socket or a queue where a file no longer ties |
| `handlers-that-pass-signals-on-by-sigqueue-keep-their-order` | It asks for less: order only among signals that were already waiting. A handler that sleeps may now be interrupted, as on Linux, and the manual says so |
| Declared folders: about 35 cases mark their mounts, or expect a machine to take no work | Yes. But the rig ignores its mounts unless a case marks them, so many cases on imitated NFS do not run on a declared folder, as a studio would. Those of `on_nfs` and the nights do |
| The history's owner, `pgrep` beside a silent node, orphans lost with the coordinators | Stricter |

## A second reader, for the last changes

| Change | Finding |
|---|---|
| `test_bad_input`, `test_cluster`, `finished-frame-is-skipped-only-if-nothing-has-changed` | As strict |
| `lost-frame-does-not-spoil-its-retrys-picture` | As strict, but only for a mount that is reached by the network |
| `retry-cuts-nothing-that-another-wrote-beyond-reserved-room`, `next-attempt-passes-over-a-machine-that-lacks-the-projects-mount` | Weaker. The old form of each is kept as an expected failure, of operator-5209 and mounts-7103 |
| `checkpoint-outlasts-its-jobs-attempt-only-if-it-is-of-this-scene` | It never looked into the folder. It now does |
| `frame-that-its-timeout-kills-behind-a-launcher-is-not-finished` | Narrower: it no longer begins with a stale picture. Not mended |
| `running-programs-heed-mounts...` | Narrower: only declared mounts, and any output before the failure. Not mended |
| `test_proc` | `ps` now waits for a silent node, and the listing is not checked to be whole. Not mended |
| `test_ties`, `test_left_behind` | They follow the rule for local places, and no longer ask that files left on a disk are named |
| `Coordinator::may_be_sole_heir` | It wedges no drain, stop or takeover. Two heirs that have both just died would pass it |
