# Independent tests of 0.4.0 and its fixes

Each test was made by somebody who had written none of the code, on real daemons, for 30 to 55 minutes on two or three cores of a busy machine. Causes were read, not proved. Each find has a file in [bugs](bugs).

| Of | Finds | What held |
|---|---|---|
| The core at 0.4.0, with a check of its record | core-9501 to core-9507 | 103 faults, 634 jobs, 4,085 waits, 9,600 deliveries and 9,700 moves, with a workstation and a second user. Only core-9502 and programs-1102 showed there |
| The clients at 0.4.0 | clients-9601 to clients-9608 | Under 11 kills, pauses and cuts, the pictures, history, usage and logs of 22 jobs agreed. That checker was given no planted fault |
| The operator's tools at 0.4.0 | operator-9701 to operator-9711 | 320 frames through 57 operations, with clocks up to 55 hours apart |
| Restores, rights, the gate and kept frames | fixes-10001 to fixes-10005, all regressions | Restarts, power cuts and a wiped member of etcd were not taken for restores. One backup that was restored twice began nothing |
| The frames' verdict, and the brake on verdicts | fixes-10101 to fixes-10107, six of them regressions | A renderer that skips files ended with whole pictures through every kind of rerun. With etcd's leader paused or killed, crashes were reported within 6.2 s |
| Signals and the clients | From fixes-10201 on, all regressions | Handlers with full masks, under every way of waiting. Ctrl-Z with paused groups |

The mends of those regressions have had no independent test.

## Leads that have no case

Each was seen once, or only read.

- **The core.** Recursive `make -O` into a pipe warns that its lock may not hold. A user who is at `user_connections` may be unable to run `vp kill`. The record's check has not met a file server, floods of lookups or slow links.
- **Jobs.** An automatic retry may wait for ever if its prerequisite was resumed and then failed. A brief outage of the server of accounts may refuse a queued job for good. `--chunk` with only `{first}` and no `-o` gives 0 with frames missing. Renaming a job's folder fails queued frames on FUSE.
- **Frames.** A folder of `-o` that holds `ln -s . current`, or an unreadable folder, fails its need. A kept frame without `--evict` on a reclaimed machine waits out its whole `--keep`.
- **Listings.** `vp jobs` counts skipped frames as done, and `vp usage` as attempts, again at each resume. Python's `job(id)` and `vp events --job` may stay with a lost attempt.
- **Operating.** The upgrade of a whole farm overwrites a drain's reason, and then opens that machine. After `scratch` has changed its path, `vp resume` finds no receipts. A `vp tag` vanishes once the machine's file has agreed with it. A rush evicts on a machine that lacks its program. Moving `scratch` once gave a false notice that every coordinator had failed.
- **Verdicts.** Two nodes that cannot hear the coordinators may wait 30 to 120 s for theirs.

## Failures that were seen once

- `many-jobs-do-not-make-a-view-stop-the-farm` failed in its set-up on loaded cores, and `ctrl-c-on-a-long-queue-takes-time-in-proportion` failed at a load of about 200. Neither was traced.
