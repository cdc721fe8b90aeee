# checks-105: cases that a slow machine could fail

**How it showed.** `program-that-makes-many-deep-files-is-not-killed` once met its limit. So every wait of every case was then timed against its limit, with each case on three cores that it shared with others.

**Found by** a test that failed now and then.

**Cause.** Six cases do much work within a limit that no promise sets, and used up to two thirds of it. Their bugs were a killed program, a killed node, a lost line, a failed build or a late report, and none was the slowness of that work.

| Case | Its work took | Old limit | New limit |
|---|---|---|---|
| `frames-after-many-removed-files-kill-no-node` (its set-up) | 17 to 20 s | 30 s | 120 s |
| `many-bound-sockets-hold-up-no-other-job` (its set-up) | 27 to 32 s | 70 s | 180 s |
| `build-survives-a-drain` | 7 to 25 s | 40 s | 120 s |
| `far-file-that-is-open-both-ways-gets-every-write` | 7 to 16 s | 30 s | 120 s |
| `program-that-makes-many-deep-files-is-not-killed` | 19 to 33 s | 70 s | 200 s |
| `program-that-makes-many-small-databases-succeeds` | 5 to 8 s, and over 30 s beside many compilers | 30 s | 120 s |

**Fix.** Those limits only end a case that hangs. The workloads are as they were, and so is each bound that a case asserts, such as the bystander's 10 s and the 15 s for a report.

These set-ups relied on a length of time, and now wait for the event:

- `waiting-for-anothers-job-removes-none-of-their-files` had 1 s to see a job's folder, and `private-leftovers-never-go-into-anothers-folder` had 2 s. The job now lives until it has been seen. Both still fail on the build from before their fixes.
- `farm-survives-a-coordinator-that-hears-no-heartbeats` and `farm-survives-a-cut-of-its-udp-to-all-coordinators` gave the coordinators 7 s to take their seats. See [checks-106](checks-106.md).
- `listing-prints-no-eight-bit-control-codes` failed once, as it looked for a detached job's command in `vp ps` at once. For its first milliseconds that job is a shell which checks its directory, and is listed as that. The case now waits for the job's `sleep`.

**Cost.** None.
