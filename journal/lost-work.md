# Lost work, and one source for "stopped"

**The problem.** A job was run again only if its first process was lost. It could lose all its frames in other ways, and give 0: when the script had ended without `wait`, or when an upgrade stopped the frames' daemons first.

| Option | Verdict |
|---|---|
| Any loss fails the job | A script that handles a loss must give its own status |
| Any lost orphan does | A licence helper on a reclaimed machine would fail a finished shot |
| The stopping node kills the first process | Frames on healthy machines would be held up by one restart |
| **A notice on the record, read once the job has ended** | Built. No job ends before its notices are stored, so this needs no new agreement |

A node looks every 50 ms at whether its orphans include a need, while it has orphans. An orphan that became a need within that time of its node's death is told of only as a lost process.

## Every process

The rule below still guessed which process stood for a need: one that vsh had seen to hold a `need`, or that had waited for one on its parent's node. It missed a far wrapper, a `tee` and bash's `prepare && need`, each with status 0 ([frames-9006](bugs/frames-9006.md)).

| Option | Verdict |
|---|---|
| Report to far parents which child leads to a need | It mends one of the three. No report covers a need that is still to come |
| Any loss fails any job | A script that only spreads its commands should keep its status, as on one machine |
| **Any loss fails a job that has `--retry` or `--need`, or runs a need** | Built |

Nodes tell of each loss that no attempt covers, and the record decides. It already learns that a job has needs, from the message that comes before the first is queued, so this costs no message and holds if the lost node alone had them.
The two facts are kept apart in the record, since a job may run its first need after a loss.

What a need has left in its own session still counts after its command has given 0. It holds the need's room, and may be a renderer that a launcher has left. A helper in another session does not count, nor one whose parent the need has killed.

## One rule

If a failure or a deadline ends a need, and `need --retry` does not run it again, the job has lost work. `vp run --allow-loss` turns that off. The two sections after this one tell what it replaced.

Whether a script has noticed is a fact about intent. Each interpreter needed its own probe, and each probe erred both ways: eight bugs were open, four of them with status 0.
A bare `wait` counted as noticing, so the manual's own shot gave 0 without a lost frame, in vsh, bash and dash, and was not run again. Slurm likewise ends a job at a node's failure unless it has `--no-kill`, and Nextflow fails a run unless it is told to ignore a task.

The notice comes from whoever sees the loss: the parent's node, the need's own if that lives, or the coordinators for an orphan. The option is applied once, where records are merged, so no node needs to know of it.

**Cost.** A script that makes up for a loss, or whose preview server was lost, gives 1 or is run again until it has the option.

make is still killed when the command of its `$(shell ...)` is lost. Otherwise it would leave targets, built from half a list, that the next attempt finds up to date.

## Who has heard

Running a job again for every need that a stopping daemon ended published finished shots twice. One daemon's restart looks just like the start of an upgrade, so only the script can tell them apart.

| Option | Verdict |
|---|---|
| Only a job that fails is run again | `need & wait` gives 0 with no frames |
| Only for needs with `-o` | Both mistakes remain, for other scripts |
| Not if a later need succeeds | The next frame, or the encoder, makes up for nothing |
| Only if the script passes over the status | [Built, and undone](bugs/night-1304.md). Being given a status is no sign of having acted on it |
| **Always** | Kept. A needless rerun is better than 0 with no frames |

A parent got the loss with its child's status, and passed it on if it failed in its turn. The job failed if that reached init, or if a parent gave 0 without having waited for the child or killed it.

## Interpreters that collect for their scripts

bash collects every child at once, and a later `wait` makes no call that names it. make collects the command of `$(shell ...)` and drops the status. From outside, both look like a parent that has handled the loss.

| Option | Verdict |
|---|---|
| Fail the job if a real program gives 0 after such a loss | A script that handles it must give its own status |
| Keep a child whose output is captured beside its parent | Pools would not spread, and a drain or `vp migrate` still parts them |
| Search the script for `wait` | It misses sourced files and `eval`, and finds comments |
| **Ask the interpreter's exported variables, once a child has been lost** | Built, and since removed for bash. We believed that it guessed nothing, but any later `wait` or `kill` counted |

## Stopped

The record's count of stops was changed by `vp kill`, and so missed a plain `kill`, and could be changed out of order. The first process already counts its stops for its parent, and the count moves with it.
Its node now records that count. Asking the processes at the time of the rerun cannot work, since they may all have been lost.

Ctrl-Z is left out, as before: it lasts only as long as its client, and nothing would continue a job whose client had gone.
