# When to tell a client that its job has ended

**The problem.** The status that `vp run` returns must be the one that `vp wait` gives later. The sure way is to commit it to etcd first, but that puts a
disk on the path from Ctrl-C to the prompt, where the whole budget is 20 ms. We built it both ways.

| | Commit | Tells the client once |
|---|---|---|
| Store | `feaa488`, and now | a majority of coordinators know that etcd has it |
| Memory | `66926e3` | all coordinators hold it in memory; failing that, as above. The write to etcd is already under way |

The plan for the second was a *majority* in memory. We dropped that unbuilt: two coordinators can be cut off and replaced by the third while their leases
still run, so one partition could lose a status that they had vouched for.

## Measurements

Real daemons and etcd, on one 32-core machine that was busy with other work. Milliseconds, p50 / p99.

| | Store | Memory |
|---|---|---|
| Ctrl-C of a job of 9 processes on 8 nodes; 300 trials each, interleaved, load average 39 | 6.6 / 17.0 | 2.7 / 8.4 |
| `vp run -c true`, the same | 10.9 / 26.4 | 8.2 / 16.9 |
| Ctrl-C in the main job cut to 200 nodes and 4,000 workers; 100 trials, load 56 and 87 | 31.2 / 107 | 28.4 / 68 |
| The same again, load 244 and 133 | 33.6 / 255 | 29.8 / 72 |

Memory saves 3 to 4 ms at the median, and more in the tail. The last two rows were not interleaved, so their tails mostly show the machine.

## Why the slower one stays

Memory survives the death of any one node, and indeed of any but all the coordinators at once. We thought that too rare to matter, shipped it, and
wrote the exception into the ledger's own test. That was a mistake. The whole-system simulator, whose checker knows only the promises, hit the case in about 1 schedule in
1,500: a client is told "exit 0", everything crashes before the write lands, and the job is later "killed by node failure". We promise that statuses survive a
restart of everything, and that faults cost time but never a right answer. So the change was reverted, and the test's exception with it.

Nothing cheaper closes the gap. A file on the coordinators does not survive a wiped disk, and a status cannot be stored ahead of time.
The start of a job does not pay: its first process runs while the record is being written.

## Other things that we got wrong

- **A majority cannot say "no such job".** Random faults found this within seconds: two coordinators that had been replaced, and did not know it yet, denied a job that
  their successors had listed. Denials and lists now need every coordinator, and otherwise fail retryably.
- **One writer was one too few.** With only the first coordinator writing, its silence would hold up every job's end until its verdict. The others now write after 200 and 400 ms.
- **Listings showed what was only in memory,** which could be lost in the same way. They now show what the store holds.
- **"No process is left" does not mean that the leader was lost.** Its status may be on the way from a live node, so every node flushes first. Our first test of that
  race passed with the flush removed, because it delayed only one coordinator and the others wrote the status. It now delays all three, and fails without the flush.

## Whose failure

The ledger's random test used to accept "killed by node failure" for any job. It now follows each leader (`tests/ledger/fates.h`), and accepts that status only if, when it is told,
a node has died on which the leader last ran or to which it was moving, before that node had handed its status on. A job's own status needs a leader that really exited.

100,000 schedules found nothing. Two planted errors failed it: an inquest without the flush, and a leader's exit put down to node failure whenever the view was unsettled.
The second broke no other assertion in the run that caught it.
