# A frame's attempts, descriptors and checkpoints

## The problem

At 9c80b441, 35 open bugs came from two guesses, and most were made by mends of earlier ones.

- **Who has used an inherited descriptor.** It was worked out from each node's totals, and streams were exempt by their shape. A total cannot say who read, and a shape cannot say what a stream is for.
  Written files stood behind proxies, which are pipes, so each rare call on a file became a bug. In bash's `while read ... & done <list`, one frame of three was retried, and a drain's deadline lost two of three.
- **Whose checkpoint a file of `-o` is.** It was worked out from inodes, times, the file server's clock and a witness node. Anybody may write those files, and a stamp names no writer, so each mend against a wrong picture cost a sound checkpoint.

`need -o` also refused `>log 2>&1`, `tee` and Python's `capture_output`, so a shot with a bare `wait` gave 0 with no frames. And whether an attempt might begin was spread over nine flags.

## The attempts

`frames::Attempts` is a variant of five states, with events in and effects out. Work that takes time belongs to a state and not to an effect, since a `need` can move at any moment and must then begin that work again.
Signals stay in `shell/retrier.cc`: they are the wrapper's affair, and only "told to end" reaches the machine. `tests/frames` runs real needs on the simulated farm under random faults, moves, requeues and Ctrl-C.
Its first run found that a background `need` relied on its node's memory of a Ctrl-C, and began another attempt if it had moved since. It now heeds the signal itself.

## Descriptors

| Option | Result |
|---|---|
| A hermetic need, with `/dev/null` and nothing above 2, as in Slurm, OpenCue and Bazel | Rejected. A need is a Unix child, and cannot tell what it was meant to have. A wrapper that did this broke all six forms tried, and four of them gave 0 with an empty or missing result. At least 24 passing cases contradict it |
| No retries for whoever holds a pipe | Rejected: that is every loop, make and Node.js |
| Attempts under the need's own PID | Rejected. After a crash the parent's node would have to hold a second copy of the process. `timeout --foreground` on Linux shows the same six complaints as this wrapper |
| A set of readers at each stream's home | Not built. It needs no round trip, but loans, lent descriptors and clients would each need their own account of it |
| Six rules | Chosen |

1. A written file is passed as it is, and looked at once afterwards.
2. A file on stdin is opened anew. One opening serves all attempts, and is sought back for each.
3. Every other input has one bit, "this attempt has read". The need acknowledges it before the first read goes on, so it outlives the node.
4. A socket that no proxy can stand for means no retry and no skip.
5. Under `-o`, a stdout that is a pipe or `>FILE` means "never skipped".
6. The job's own `>report` is not cut back once a need that held it, on any descriptor, has a receipt.

Two things differ from the first design.

- **The bit waits for data.** As first drawn, any read set it. A renderer that reads an empty stdin, as under CI or Python, would have lost its retries. So a read of a pipe first waits as a poll does, and one that finds the end sets nothing.
  The real read is still made, since only it tells an end from a lost writer.
- **Rule 6 was "any receipt stops the cut".** That would leave a script's lines twice in the report of a shot whose frames log elsewhere, which is right today.

What stays is the count of bytes on a need's `>` stdout. `retry-leaves-the-output-of-a-finished-frame` and `retry-takes-back-what-an-orphan-wrote` begin with the same descriptors and want opposite results, so no rule at the start serves both.
The withheld stdin of `-o` stays too, or ffmpeg eats its loop's list. An input that a need holds is still read through the daemon, by the script's later programs as well.

## Checkpoints

A need with `-o` has a folder that is named by its command and its inputs' stamps, as a task's is in Nextflow. Nobody else writes there, and an edited scene has another folder.
Before it was built, a six-line wrapper imitated it: four open cases passed, and so did four guards against a wrong picture. With `VP_RESUME` held at 0, as an unchanged script now finds it, no case made a wrong picture and 12 lost a checkpoint.

- The folders of one command share a parent, so opening one removes those of earlier scenes.
- A failure leaves a mark beside the folder, and the next opening takes it away. So "two in a row" holds across a job's attempts, and a cut between two failures parts them.
- A folder is renamed before it is removed, so a crash leaves no part of one to be resumed.
- If it cannot be made, the need runs anyway, and `VP_CHECKPOINT` still names it. An empty value would make `rm -r "$VP_CHECKPOINT"/*` dangerous.
- A job with neither attempts nor a scratch folder has no folder of its own. Each node removes, at the job's end, those that it left. If that node has died, the folder stays.

**Cost.** Checkpoints take room in `scratch`. Each need with `-o` makes and removes two folders, and looks at its outputs twice. A script that makes its inputs' links anew loses its checkpoints ([night-3403](bugs/night-3403.md)).

## Counts

Eight more bugs came from the two records of a job's needs, the running totals and the history, which must agree after failures. One record for both was rejected. It would have ended only two of them,
counts would depend on the file server, and a farm may have no history. The two worst need a durable write before each frame's status is told. So they were mended singly, or [stay known issues](same-on-linux.md#they-do-not-hold-and-stay-known-issues).

## Receipts and outputs

A receipt serves once in each later attempt: the need claims it with `O_EXCL`. The attempt that makes a receipt claims it too, or a loop of passes would skip all but the first.

An output is "as it was" if its stamp is that from before the need's first attempt. Compared with each attempt's own start, a renderer that was evicted just after it had delivered, and then found nothing to do, would fail.
