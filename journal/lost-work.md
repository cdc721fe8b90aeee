# Lost work, and one source for "stopped"

**The problem.** A job was run again only if its first process was lost. It could lose all its frames in other ways, and give 0: when the script had ended without `wait`, or when an upgrade stopped the frames' daemons first.

| Option | Verdict |
|---|---|
| Any loss fails the job | A script that handles a loss must give its own status |
| Any lost orphan does | A licence helper on a reclaimed machine would fail a finished shot |
| The stopping node kills the first process | Frames on healthy machines would be held up by one restart |
| **A notice on the record, read once the job has ended** | Built. No job ends before its notices are stored, so this needs no new agreement |

A node looks every 50 ms at whether its orphans include a need, while it has orphans. An orphan that became a need within that time of its node's death is told of only as a lost process.

## Who has heard

Running a job again for every need that a stopping daemon ended published finished shots twice. One daemon's restart looks just like the start of an upgrade, so only the script can tell them apart.

| Option | Verdict |
|---|---|
| Only a job that fails is run again | `need & wait` gives 0 with no frames |
| Only for needs with `-o` | Both mistakes remain, for other scripts |
| Not if a later need succeeds | The next frame, or the encoder, makes up for nothing |
| Only if the script passes over the status | [Built, and undone](bugs/night-1304.md). Being given a status is no sign of having acted on it |
| **Always** | Kept. A needless rerun is better than 0 with no frames |

A parent gets the loss with its child's status, and passes it on if it fails in its turn. The job fails if that reaches init, or if a parent gives 0 without having waited for the child or killed it.

## Interpreters that collect for their scripts

bash collects every child at once, and a later `wait` makes no call that names it. make collects the command of `$(shell ...)` and drops the status. From outside, both look like a parent that has handled the loss.

| Option | Verdict |
|---|---|
| Fail the job if a real program gives 0 after such a loss | A script that handles it must give its own status |
| Keep a child whose output is captured beside its parent | Pools would not spread, and a drain or `vp migrate` still parts them |
| Search the script for `wait` | It misses sourced files and `eval`, and finds comments |
| **Ask the interpreter's exported variables, once a child has been lost** | Built. It knows two programs, which we dislike, but it guesses nothing, and no job without a loss passes through it |

## Stopped

The record's count of stops was changed by `vp kill`, and so missed a plain `kill`, and could be changed out of order. The first process already counts its stops for its parent, and the count moves with it.
Its node now records that count. Asking the processes at the time of the rerun cannot work, since they may all have been lost.

Ctrl-Z is left out, as before: it lasts only as long as its client, and nothing would continue a job whose client had gone.
