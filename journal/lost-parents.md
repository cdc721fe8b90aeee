# A parent that was lost: ask only when someone looks

**The problem.** A process that dies with its node is reported at the verdict, because the 10 s cannot wait for recovery. Its children hear later: their nodes ask after their parents
a few at a time. In between, `getppid` and `vp ps` named a parent that had been waited for, whose number might even be someone else's. The model [excused this](excuses.md), and the documents admitted it.

| Option | Why not |
|---|---|
| Report the loss only once the children know | A second failure would delay the report of the first |
| Hold every child of a distant parent after each verdict, until it has heard | Stops most of the farm for a question that few ask |
| Ask the parent at every `getppid` | A round trip each, and a hang whenever that node is silent |
| **Doubt the parent after a verdict, and ask when the answer is wanted** | Chosen, and the only one built |

A node keeps the last view in which each parent was surely alive. If a node has died since, `getppid` asks first. A listing marks such rows, and then asks only after parents that are not themselves
in the list, so that of a whole job sends nothing more unless one is really gone. Without a failure nothing changes.

Writing it showed an older hole, which we have not seen happen: a node that skips views does not notice a peer that came and went within them, and never asked after a parent that had moved there. Skipping now counts as a loss. No test stages that.

**What is left.** The answer is true for the view that the child's node has. No message overtakes a view, so nothing that comes through the cluster can show the difference, but a clock or a shared file can, for as long as a view takes to spread.
`$PPID` is still what the shell's node knew when the shell started. A listing with gaps does not wait to ask.

The model's excuse is narrowed to just that. Its first campaign failed one schedule in 90,000: the doubt was raised by a listener to the view, and a process that an earlier listener thawed was still sure. It is now read from the roster.
Plants `parent-never-doubted` and `lost-parent-listed` were first caught at runs 237 and 3,160.
