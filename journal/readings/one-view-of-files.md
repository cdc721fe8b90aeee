# The tests that changed with one view of files, settling and the stated limits

Read by someone who wrote none of these changes. Each list in [retired](../retired) was compared with the changes to `tests/` and `sim/plants/`. The verdicts are model-labelled, and come from reading.

| List | Verdict |
|---|---|
| [ledger](../retired/ledger.md) | As strict, and the upgrade's case is stricter. One unit test no longer asserts that some of its records are ambiguous. The case of room-408 accepts a notice, which is weaker, and is how that bug ended |
| [matcher](../retired/matcher.md) | The same assertions, on ten seeds. The reader no longer forks while its file's home is dead. `lossy-workers-leave-the-others-busy` had left `make test` unlisted, which was reported |
| [settling](../retired/settling.md) | As strict. The plants keep their bugs |
| [epochs](../retired/epochs.md) | As strict on Linux 6.5 and later. The new case of shell-240 asks more than the old one, but nothing tests a mount that counts inodes and is wrongly declared. The flood in larger blocks has the same bytes and checks, and a sixteenth of the reads. `removed-file-on-nfs-outlasts-a-move` now reopens its files as `.nfs*`, which the list omits, so only the guest tries the plain way |
| [queued-work](../retired/queued-work.md) | True reasons. Two cases accept a refusal, and still fail on a wrong answer. Four others became stricter |
| [one-tmp](../retired/one-tmp.md) | Every deleted case is listed. Four were retired although their expectation still holds, in `/tmp` or in a local place, and have since been ported. A script that holds its database by `flock` is no longer tried on NFS, where that fails without vproc too. Many ported cases about copies can hardly fail any more, and could go. Only the cases and `e2e_proc` were compared, and not `tests/ties` or the rest of `tests/e2e` |
| [stated-limits](../retired/stated-limits.md) | All 13 are weaker on purpose, say so, and still fail on a silent loss |
| [streams](../retired/streams.md) | True reasons. Five tests now end their shells with a status of their own, so no test counts the messages of a shell that ends with `echo`, which is the usual kind |

## What that reading had left out

Read later, by someone else who wrote none of it.

| Change | Verdict |
|---|---|
| The plant `any-tenure` was dropped | **Not accepted.** Its rule is still in the code, and the model fails without it. Random schedules reach the rule, 1,048 times in 6,000, but nothing shows why its absence does no harm there. It has since been put back, with a scenario that catches it |
| Five tests of `StalledMount` moved to an `exact` mount | The same assertions. The two new tests cover a signal that waits on a cached mount. There, nothing now tests a page that stalls in a write |
| `tests/ties` | The retired tests guarded code that has gone. `Legacy` is as strict about what stays, with two exceptions. `DoesNotHoldUpSigkill` no longer has anything slow that could hold it up, and shows only that the parent follows a killed child. And no test crashes the child's node while its parent is on the way |
| `e2e_left_behind` | True reasons. Six ways to change a local disk are now tried. The flush before a placement is tested on the imitation of NFS, but no longer in `TMPDIR`, which must be exact |
| `e2e_ties` | The same assertions on `/run`, `/dev/shm` and a local disk. That an argument and a closed socket no longer tie follows from the contract, but nothing asserts that they do not |
