# Cores as a weight, with no cgroup

## The problem

Cores were only counted. A renderer starts a thread for each of the machine's processors unless it is told otherwise, and Linux shares by thread. On 4 cores, a need of 4 got 0.72 beside
16 processes that had asked for nothing, and a need of 3 got 0.60 beside a need of 1 that ran 16.

## Options

Only the last was built. The others are reasoned.

| Option | Why not |
|---|---|
| A cgroup's CPU weight | It is exact, but most daemons have no subtree, so a second mechanism would be needed anyway |
| A fixed niceness for each need, by its cores | It is still by thread: a need of 1 with 16 threads beats a need of 3 with 3 |
| Changing niceness as use changes | Programs set and read their niceness, moves carry it, and the queue is ordered by it. From 10 to 19 is also only a factor of 7 |
| Binding each need to its own processors | That is a limit and not a weight, and children size their pools by it |
| **The idle class, for those who are over their share** | Chosen. It is a factor of 37 against niceness 10, and leaves the niceness alone |

## How it behaves

A need has a debt: the processor time that it has used beyond its cores, of at most a second's worth. Those in debt yield while some need that has none wants a processor. When two needs both run too many
threads, neither yields until one is out of debt, and so they take turns, and each gets its cores on average. These are single runs of 6 s on a quiet machine of 4 cores.

| Busy processes | Before | After |
|---|---|---|
| 4 under `-c 4`, and 16 with no need | 0.72, 3.19 | 3.55, 0.37 |
| 3 under `-c 3`, and 16 under `-c 1` | 0.60, 3.33 | 2.88, 1.03 |
| 8 under `-c 3`, and 8 under `-c 1` | 1.96, 1.96 | 2.88, 1.04 |
| 1 under `-c 1`, and 16 with no need | 0.21, 3.73 | 1.00, 2.92 |

## What it costs

- A program in the idle class would be slow to die or to be frozen, and a move would carry the class along. So it leaves the class just before either. A signal's handler does run in it.
- To leave the class takes a privilege that agents have given up, so the daemon makes the calls, after checking that the PID is a traced process of the job's user.
- A script that asked for nothing and is itself busy, such as bash forking thousands of needs on a full node, yields too.
