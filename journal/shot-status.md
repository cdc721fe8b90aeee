# A shot's status

## The problem

A trial as a studio found that one shot became four job IDs, and that the page showed "18 of 243" for 240 frames. The job's counts are of attempts, so a job with every frame done listed six failures.
No command said which frames were missing, when the shot would end, or why it waited. `vp logs J NAME` was refused, and an operator could not end a runaway job.

## What the records lacked

The status had to come from the history and the job's progress, with no third set of counts. But two kinds of need left no trace in either: one that gives 0 by its receipt, and one that is killed in the queue.
After Ctrl-C, a shot of 240 frames would have shown only the 30 that had begun.

| Option | Why not, or why |
|---|---|
| Read the receipts | Their names are digests, only the job's user may read them, and they say nothing of the unfinished |
| Record a queued need as it dies | It puts 20,000 records on the path from Ctrl-C to the prompt, and a script's node that fails records none |
| Write a line for every need as it is made | It doubles the files, and the time to read them |
| **Enrol it with the coordinators as it is made, and write only what never begins** | Ctrl-C sends nothing, the script's node may fail, and a shot that runs whole writes nothing more. It costs a third message for each need, beside those of its beginning and end |

These were weighed by reasoning, and only the last was built. Such lines have a file of their own, since scripts count the lines of `*.jsonl` as attempts.
The job's progress has one more number, of needs enrolled. Nobody is shown it. As with attempts, it lets a reader tell that some are missing, and then the status is 1.

A need that is on the roll and not among the job's processes was killed, unless it was made after those were listed. The scribe says how long each entry has been there, and `vp` how long ago its listing began, so no two clocks are compared.

`~2` is given by the reader, since needs of one name may be queued on different nodes. A need with no name is known by 32 bits of a digest, beside the 200 bytes of its command that are shown. That leaves out a function's hidden arguments, which anybody could otherwise test guesses against.

With three nodes and `vp` on two cores of a busy machine, 20,000 frames took 0.32 to 0.36 s while all were queued, 0.20 to 0.30 s with most done, and 0.29 to 0.34 s in a resumed job (three runs each).
To make a row twice for a queued need, from its process and from the roll, had cost 0.45 to 0.52 s. Just after a kill it took 0.7 to 1.0 s, since it waits for the roll to be written. The cost of enrolling to the rate of grants was not measured.

A need that is lost in the queue with its script shows as failed until the job's next attempt has queued it again, though that attempt is certain.

## Names

The coordinators hold every record and know each attempt's predecessor, so a name and a job's attempts are two filters on the ledger's list. Nothing new is stored, and old records need no migration.
`vp kill` takes a name for the first attempt, and not the latest: a signal follows the job anyway, and a repeat with the same request ID must have the same target.

## Why a frame waits

The job's progress knew only how many needs were queued, and a rule of thumb blamed the limit when the job held nothing. The matcher now answers from its books, and that rule is gone.
It looks at 1,000 holds at most for each kind of need, so the job that it names does hold suitable room, but may not be the highest that does.

The first form asked the matcher after the other questions of each page. With 8,000 queued jobs on two busy cores, `vp jobs` then took 3.3 s against 2.1 s before (one run each). It now asks beside them.

## One job after another

`vp run -d -c "vp wait A && ..."` blocked a drain, and died with its node.

| Option | Why not, or why |
|---|---|
| A record with no process, which a coordinator begins as it does a next attempt | The job would get another ID whenever it began, and signals, `vp attach` and its status would each need a special case |
| A first process that the kernel holds back | A drain cannot move that and leave it held |
| **A first process that waits in its prologue** | It keeps its ID, and is signalled and moved like any other. Only its loss needs a rule: until the record says that it has begun, it is replaced at no cost |

Its first form ran a job with two prerequisites after a power cut, when only the last was met. The stored format wrote every item of a list that may be absent, and read only the last. The record's programs, calls and groups had been read short in the same way, unnoticed. No test had stored two.

Each queued job asks the ledger once a second, for its first prerequisite that is not met. That is simple and costs 1,000 questions a second for 1,000 queued jobs.

## Resuming any detached job

A job without `--retry` now keeps its plan and has receipts, but its processes do not know of attempts until it has been resumed. So nothing else about a first attempt has changed, and one whose environment is too long to keep still runs.
Its script is not stored, since a resume reads that anew, and its input is only in `scratch`. Under `--retry`, a script of up to 8 KiB and an input of up to 256 KiB are still in the record too, since the first attempt may be lost before it has made their copies.
To keep them only in `scratch`, `vp run --detach` would have to wait for a file server, and fail when that is full. So they are a field of their own, which is dropped once the job has succeeded or has a successor. The plan keeps their digests.
Ended records of each kind, and unfinished ones, may weigh 256 MiB in the whole farm.

## Requeueing a frame that has no attempts

| Option | Why not, or why |
|---|---|
| Every named need gets a parent that runs attempts | `--name` is released as a mere label. Its `$!`, its `VP_ATTEMPT` and its stdin would change |
| The process becomes a queued need again | It would have to keep its script's state and descriptors for as long as it runs, through moves |
| **`need --each` starts another child** | It has all that is needed already. A need in a script's own loop is still refused |

The first form ended the frame as evicted, which fails the job as a lost need, and would also have repeated a frame that a drain's deadline had ended. It now has a status of its own.
A frame that has outlived its script is simply ended, since the job's next attempt runs it.

## Speed

Just after a job's end, `vp status` waited 0.65 s even for 200 frames, until the scribe had closed the roll. But attempts are counted on the record, and a first attempt has no receipts, so once the counts agree the rest of the roll was killed in the queue.
A later attempt still waits, since reused receipts are not counted. The rest of the time went to moving rows of half a kilobyte, sorting them by strings, and parsing, which four threads now share.

| Seconds, for 20,000 and 100,000 frames | Before, one run | After, the best and worst of three |
|---|--:|--:|
| `vp status` while queued | 0.31, 1.9 | 0.24-0.29, 1.1-1.3 |
| Just after a kill | 0.84, 2.2 | 0.12-0.16, 0.56-0.76 |
| Once done | 0.22, 1.1 | 0.09-0.12, 0.40-0.49 |
| `vp frames` once done | 0.25, 1.2 | 0.10-0.21, 0.55-0.65 |

The machine was busy, and the changes were not timed apart. Three runs of 4fbc183f, which were to alternate with these, were cut off after 100 s with no result, and why is not known.
A queued shot is still fetched twice, as processes and as the roll. The worst that is left is `--keep --retry`, which queues five times as slowly, with two processes for each frame.

### While it is busy, and after a later attempt's kill

Both missed the target of 0.5 s. On an idle farm the profile is flat: 0.1 s in `vp` and 0.1 s in the daemons, half of that on the script's node. Where frames fill the same cores, each of those waits its turn.
In one such call the processes took 0.31 s, the roll's ten pages then 0.11 s, and all else 0.08 s. The roll is now fetched while the processes are listed. That is sound, since an entry's age is compared with when the listing *began*.

| Seconds, for 20,000 frames: the median, and the range | One after the other | Side by side |
|---|--:|--:|
| 60 frames of 0.1 s run at once (11 calls each) | 0.44, 0.39-0.63 | 0.37, 0.31-0.45 |
| 10 do (11) | 0.20, 0.19-0.30 | 0.17, 0.15-0.23 |
| None does (7) | 0.19, 0.18-0.24 | 0.18, 0.16-0.21 |

The calls alternated on one cluster. Its five nodes, the frames and `vp` had two cores of a crowded machine. To skip the roll when the counts agree was rejected: they lag by 0.1 s, so a new need could hide a killed one.

**It can still miss the target.** In a later run of the first row, with the machine's load at 166, eight calls took 0.34 to 0.63 s. In a second attempt, which also reads the first one's 20,000 lines, five took 0.61 to 0.76 s, and three 0.30 to 0.33 s once no frame ran.
A third of `vp`'s time is then the JSON parser's. A parser for only our own lines might save 0.1 s, and was not built.

The record now also counts the receipts that were reused. Once the reader has as many, the rest of a later attempt's roll was killed in the queue, as in a first attempt. That took the first call after such a kill from 1.07 s (one run) to 0.12 and 0.13 s.
To close the roll sooner would have kept a guess at a delay.

## What has failed

[Evictions were counted as failures](bugs/frames-7304.md).

| Option | Why not, or why |
|---|---|
| `vp jobs` reads the history, as `vp status` does | A listing would take 0.1 s for each large shot, and hang with the file server |
| An evicted attempt's end is not counted | Counts are known to be whole when as many attempts have ended as have begun |
| Take the number from the job's notices | They are a set, and hold no numbers |
| **One more number on the record, which is a part of `failed`** | It is taken off only where counts are shown, so their proof is unchanged |

`vp failures` by an ID still has a row for each failed attempt, since the manual of 0.3.0 said so, and a script may look there for a bad machine. Names are new, so by a name it has the needs that `vp status` counts as failed or held.
For the same reason an evicted attempt keeps the state `failed` in `vp frames`, `vp usage` and the history's lines.

## Tables

`vp jobs` was 424 characters wide. The manual lists each table's fields in order, so a script may count on their places, and to narrow a pipe's columns would make it read the wrong one silently. Only a terminal gets the brief form.

## Operators

An operator's signal is marked, and the node that delivers it adds the notice. To look the job up first would have made a kill depend on the ledger, and an owner's kill slower. The notice has the user's number, since a daemon may not wait for a name service, and `vp` adds the name.

A lowered setting has a ceiling beside it, which merges like the setting and clamps it. A check at the time of the change alone would lose to a user's change that was made on another node at the same moment.
