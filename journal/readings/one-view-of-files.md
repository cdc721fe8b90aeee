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
