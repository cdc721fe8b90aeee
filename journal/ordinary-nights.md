# Ordinary nights and large failures at 9c80b441

Before the work on 0.4.0, a review asked what a studio would really lose. Its answer set the order of that work.

## Eight nights

They took 38 minutes, on 8 to 12 imitated machines with imitated NFS. Four users and a wrangler ran 1,769 jobs in vsh, bash, Python and make, with 31,018 frames of a small C renderer or POV-Ray, through 416 faults.
A checker compared what clients got with each frame's own diary, and caught all eight errors that were planted.

| Result | How often | What followed |
|---|---|---|
| A wrong status, signal, listing, log line or booking, a hang or a leftover | Never | |
| A finished picture was spoiled, with status 0 | 19 of the 20,548 frames that could show it | [A machine fences itself](late-writes.md) |
| A shot failed aloud with retries left, since `vp migrate` had moved its `need --retry` | 5 of 792 | That now moves the attempt |

For the spoiled pictures the review proposed a new inode for each file of `-o`. That passed its case, but [spoiled 6 of 14](late-writes.md#the-designs) on real NFS.

## Large failures

Each was tried once or twice.

| Failure | What was lost | What followed |
|---|---|---|
| A cut of 10 s under a long frame | The whole frame. Cuts of 3 s were harmless | [Kept frames](kept-frames.md) |
| The same on the script's machine | The shot began nothing until its last running frame had ended | [Overlapping attempts](overlapping-attempts.md) |
| A power cut, with 1,996 frames queued | The 38 that ran, and 1 of 171 finished ones. All 2,200 pictures came out right. A job without `--retry` could not be resumed | [Any detached job can be](shot-status.md#resuming-any-detached-job) |
| All coordinators and etcd off for 60 s | The whole farm froze, and went on 2.5 s after their boot | Unchanged |
| The file server stalled for 60 s | No node died. But `--timeout` counts the stall, and killed 10 of 10 healthy frames | Unchanged |
| All of etcd's disks full | Queued frames went on. A new `vp run` hung, and a dead machine's frames were not retried, until room was made and etcd restarted | Not tried again |
| 100 MB/s of output to a log | Nothing bounds a log. Once it had filled the file server, another shot used up its retries on 80 of 120 frames. `vp resume` mended that | Unchanged |
| Fork bombs of up to 24,616 processes | Nothing. Ctrl-C took 2.1 s at most | |

In 6,000 jobs with no faults nothing leaked. A coordinator grew by 1.8 KiB a job, and receipts took about five inodes a frame.
