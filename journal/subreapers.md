# Subreapers and pidfds across nodes

**The problem.** `PR_SET_CHILD_SUBREAPER`, pidfds and `clone3` all failed. Most libraries fall back, but `tini -s`, `pidwait` and test runners that collect their strays have nothing to fall back on.

## Subreapers

An exit is reported once because a child and its one parent agree on who holds the status. Adoption changes the parent, which until now could only become init.

| Option | |
|---|---|
| The exiting parent sends its table to the subreaper, as a move does | One message, but a parent that dies with its node sends nothing, so a second mechanism would be needed. Exits that cross the table would have two places to go |
| Each exit passes its orphans to its own parent, until a subreaper is met | Every job would pay, since no process knows whether there is one above it |
| **Each process knows the subreapers above it, and an orphan asks the nearest itself** | Chosen. The list is inherited at a fork, and is empty for nearly all. The same step serves a parent's exit and its node's failure, since a child learns of both in one place |

The danger is a request that is repeated after its child has been waited for: the subreaper would enter it again, and wait for ever. So `Adopt` is never sent twice side by side, and the orphan
neither moves, reports nor finishes its exit until it has the answer. A zombie cannot ask. Its parent's node asks for it as if it still lived there, and then sends an ordinary exit report, which is safe to repeat.
A child whose exit crosses its parent's is handed on in the same way, and its own node is not answered until then, since that node keeps its PID in use.

**A wrong turn.** The exiting parent at first kept its claims on all its children until the last was settled. Schedule 8 of the test with faults then hung: a child had died with its node,
but the parent's own claim made the tracker say that it existed, so the request to it was never answered "no such process".

**What [a campaign](promise-check.md) found.** After a node failure, `getppid` and listings [ask whether a parent still lives](lost-parents.md), and they answered 1 if it did not, though a subreaper was about to adopt the child.
They now ask after each subreaper in turn, and name the first that lives.
The test for that showed a second fault: the subreaper's `wait` could give `ECHILD` in the same moment, since a loss is reported before the lost process's children hear of it. Holding the report back would put the promised 10 s at risk.
So after a failure, a subreaper that has no child left lists its job, and gets `ECHILD` only if no process is on its way to it (`relatives/strays.h`). Without a failure nothing changes.

`tests/node/subreaper_test.cc` grows random families in the simulated cluster, with nested subreapers that change their minds, and checks that each member is waited for once and that every table empties.

## pidfds

A real pidfd names a real process, which ends at each move. So a program gets a stand-in whose readiness its agent controls.

- An eventfd could be made by one rewritten call. But the agent would hold the same description, and so could not see its last close, and a closed one would stay in the program's epoll set.
- A pipe shows its last close, and has an inode by which to know it. It takes two calls, `pipe2` and a `close` of the write end, and the second is injected when the first has returned. Chosen.

It holds only a whole PID, so a move simply makes another, even if it was shared.

A parent is woken when a child changes, and then asks in one question which of its pidfds' children have ended. Any other holder polls, from 1 ms apart to 100 ms, and starts again at 1 ms when it signals the process.
A standing request at the target's node would be prompter, but it would have to follow the moves of both ends, be withdrawn at the last close, and not keep a drained node busy. Polling has none of those cases, and a failure needs no code at all.
