# Beginning the next attempt beside the last one's frames

## The problem

When a script's machine was lost under `--retry`, its running frames finished, and only then did the next attempt begin. In a trial of a studio's night, 40 s after such a loss 36 frames
ran on, 24 waited, and the cores that had come free were idle. With frames of ten hours, one hiccup cost the shot up to ten hours.

## Why it is not the default

`models/receipts.py` searches every history of one frame through three attempts. With overlap, all holds for a script that does nothing at its top (8,844 states) or makes its input anew (26,509).
Two habits give a wrong picture with status 0, and neither does without overlap:

| The script | The shortest history |
|---|---|
| Skips an output that exists, as make does | run, half written, script lost, next attempt, skip |
| Removes its outputs as it begins | run, half written, script lost, next attempt removes it, the frame writes its second half anew and gets a receipt, skip |

So it is on only where there is no script, in a job that is one `need --each`, or where the user says so.
The model also shows that a need must wait before it is skipped, and not only before it runs, and must wait for every earlier attempt, and not only for the last.

## How the new attempt knows what still runs

| Option | For | Against |
|---|---|---|
| A marker file for each output, beside the receipts | No message | A synced write at every start, in every job. A marker cannot say that its frame is dead, and cannot match a folder above it |
| The survivors' outputs in the new attempt's `Job` | Known at once | A `Job` travels with every process. 16,000 survivors would make it over a megabyte |
| **A listing of the earlier attempts, whose rows have digests of their outputs** | It is exact through moves and failures already, and a frame leaves it only with its exit or its node's verdict. No new message | It is polled |

The listing was chosen. Survivors only ever become fewer, so an old answer is safe, and a node keeps one for all of a job's needs.
Every process of a need has the digests, and not only its first: a renderer may outlive its launcher.

## How signals and the job's end reach them

| Option | Why not |
|---|---|
| The next script starts inside the same job | A job's ID is its first process's PID, and its status is that process's. Both are stored |
| A process in the new attempt stands for the old one, and passes signals on | It can be lost too, and SIGKILL cannot be passed on |
| **The new attempt's record lists the attempts that it has overlapped** | Chosen. A signal already reads the record, to follow the job forwards, and two places set a job's end |

## Late writes

No attempt may begin until the last one's killed programs have sent their writes. That used to hold back the job's end, which is no longer awaited. So the coordinator now asks every node before it begins beside survivors,
and a survivor's exit waits for its node's flush, unless the whole job is killed. A first design asked only the nodes on which a survivor had last been seen. A frame can move and die between two listings.

## A stall that only a loaded cluster showed

At first an attempt was overlapped only if it had survivors of its own, since one with none would end at once. But it does not end before the attempts that it has overlapped.
So a second loss, before the new attempt had begun any frame elsewhere, brought the long wait back. The simulator's random faults checked only that no frame overlaps itself. A real cluster under load failed in 8 runs of 20.

## In the foreground

Survivors write to the streams of their own attempt, whose client is `vp run`'s old connection. Detaching that attempt would have sent their output to a file, and hanging it up would have killed them.
So `vp run` keeps the old connection, runs its event loop every 20 ms from the new one's, and gives the signals to the latest attempt alone. One loop for both was rejected: their handlers rely on being destroyed with it.
A stdout that was opened with `>` is cut back between attempts, which cannot be done under a writer, so such a job waits as before.
