# Listings of one moment

**The problem.** A shot's listing joins the job's record, its processes and the history. A need with no process has failed, unless the record says that the job will run again.
While a script's machine was silent, the listing of processes waited for the verdict, and was then judged by the record from before it: 199 of 200 frames `failed`, with status 0.
Separately, `vp frames` with no job had 3 of 6 running frames just after a coordinator had died.

## The record and the processes

| Option | Result |
|---|---|
| Read the record after the processes | Not built. The record is behind for some tens of milliseconds after a verdict, which is just when a waiting listing returns |
| Read it before and after, and compare | Not enough alone, for the same reason |
| **That, and require the first process unless the record has its status** | Chosen. It costs one more round trip for a job that has not ended |

Only what a need is judged by is compared: the job's state, its status and whether a successor is awaited. The counts change all the time in a busy shot, so a listing that compared those would never end.
After 12 s of disagreement the status is 75.

The cost is within the noise of a busy machine. Medians of `vp status` on 3 nodes, in two alternate runs of each build:

| Frames | Before | After |
|--:|---|---|
| 5 | 7.6 and 6.5 ms | 8.6 and 6.0 ms |
| 20,000 | 172 and 142 ms | 185 and 144 ms |

## The scribe

`vp status` checks the history against the record's count of needs, which only grows. No such count exists for the frames that are running.

| Option | Result |
|---|---|
| Compare with the cores held on each node | Not built. With short frames the two differ by chance, so it would be a guess |
| List every process of the farm | Not built. It would carry every queued need |
| Ask all nodes at the first question | Not built. A node that is silent hours later would then hold up an answer that was ready |
| **Ask all nodes on getting a seat, and answer once all have** | Chosen. It costs two empty messages for each node and seat |

No model has these two messages. They rest on two promises of `Post`: messages keep their order, and one is handled in its sender's view or a later one.

[A case that checks listings against the frames for a minute of faults](paths/listings-under-faults.patch) passed twice, and fails at cf83a5f4. It is no test yet, since it has not been run 20 times under load.
