# streams-160: on a farm with scratch folders, a job's first node had a false description of the job

With `--scratch`, a real program that opened a log on the node where its job began, and one that opened it on another machine, overwrote each other's lines. The job's status was 0.
Seed 720103 of the promise check showed it: bash was moved between its seventh and eighth frames, and the eighth frame's line replaced the first line in the log.

**Found by** [the promise check](../promise-runs.md).

**Cause.** A job's agent on a node keeps the `Job` with which it was started. The call that made the job's TMPDIR usually started it, and gave a `Job` that had only the ID, the user and the groups.
Since the fix of [streams-83](streams-83.md) a log's keeper is found by the job's home, which was empty there. So the log had one keeper for that node's programs and another for everybody else's.
The false description is older than that fix. It also hid from that node's programs that the job had a terminal, and its `--place`, its needs for programs and its client's output file.

**Fix.** The folder is made with the `Job` of the first process. The calls that remove it still have the short one, but come only when the job has ended.

**Shown by** `frames-on-a-farm-with-scratch-append-to-one-log` and `program-on-a-farm-with-scratch-reaches-the-jobs-terminal`. The other effects were read in the code, and not staged.

**Cost.** One more copy of the `Job` at each start.

**Attempts that failed.** About 500 runs of such a job, under moves and new views, lost nothing, since their farms had no scratch folders. Nor did the promise check with only these jobs. It seldom moves bash itself.
