# Writing behind to pipes, and loans from pipes and files

**The problem.** Only the client's streams were [written behind and lent](write-behind.md). Each line through a pipe or from a file on another node was still a round trip, and real programs had nothing to build a window of bytes on.

## One backlog, many targets

| Option | Trouble | |
|---|---|---|
| A queue for each pipe | A debt is one number, and merges by taking the larger. With several queues it would be a set, in every process | Reasoned |
| One backlog, each target sent as soon as it can be | A crash keeps a later line in the pipe and loses an earlier one to the client | Modelled |
| **One backlog, and a change of target waits for the acknowledgement** | A loop that alternates would queue thousands of round trips, so a shell's call joins only a backlog with no other target | Built |

We first planned leases that a home recalls before it moves, with messages of their own. That would have made a drain wait for a silent client, whenever the last count stood behind its output. Instead the homes of pipes and files take the very
message that the client takes, and their account of it moves with them. The only new messages recall credit when the last reader has gone.

**A home never refuses what was written behind.** Refusing would keep the pipe's bound exact, but in `a | b | c` with `a` and `b` on one node, the refused bytes of `a` would stand ahead of the output of `b`, for ever.
Credit bounds the pipe instead. In a pipe that is in the kernel, what does not fit waits beside it, where a real program with the kernel's own write end could overtake it. So such a pipe gives credit only while no program has that end.

## Loans

A shared loan cannot help a loop that prints what it reads. If the counts go first, a crash skips lines; if the output goes first, lines are read again although their effects were seen. So they must alternate, at a round trip each.
But when one node holds the end, nobody can read on after it dies, and no count is needed until the loan ends. That is the usual case, and the only one open to real programs, whose later actions we cannot hold back.

We thought of moving a file's home to its only reader instead, as a pipe's moves. That needs the file to be opened again by its path, and does nothing for a pipe that a real program keeps in its kernel.

## What we got wrong

- A file's home read a block and then sought back. A measurement for the deputies fell between the two, the home died, and its heir went on from the end of the block: 119 lines of 120 were skipped. An older random test caught it.
- A write to a pipe that only this node uses need not wait for its debt. But the pipe's home could arrive while the writer's own lines were still on their way to the old one, and later lines then overtook them. The campaign found it, in the 31st of 400 new seeds.
- Extending the model, we left out the rule that a reader ends its node's loan before it moves. The search found a reader that was killed for lost input after its old node died. The code had the rule already.

## Checks

The model now has a pipe, its credit and a sole holder's loans, with five more rules, each of which is caught when taken out. It found nothing wrong in 2.4 million states of 124 jobs. It leaves out the death of a home, which the simulator covers.
