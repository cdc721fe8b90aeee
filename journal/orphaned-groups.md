# Orphaned groups: the stopped member remembers

**The problem.** POSIX discards a terminal stop in an orphaned group, and sends SIGHUP and SIGCONT to a group that becomes orphaned while a
member is stopped. On one machine the exit, the stop and the test share a lock. Our first design had the group's tracker compare two kinds of
claim, "an anchor is here" and "a member is stopped here", which reach it by different wires at different times. We knew of two gaps, and the
simulator's model excused one and did not look at the other. Writing scenarios for them showed seven, and each failed on the old code.

| Scenario | What happened |
|---|---|
| `orphaned-once-waited-for`, `orphaned-by-failure` | "Not orphaned", after `wait` had returned the last anchor or its parent |
| `stop-as-orphaned` | A TSTP was let through, the anchor left, and the stop reached the tracker last: **stopped for ever** |
| `stop-then-exit` | `kill -STOP child; exit` was not followed by a hang-up |
| `anchor-dies-with-tracker` | The new tracker never saw an anchor go, so it hung up nothing |
| `stop-after-orphaning` | A STOP just after the orphaning looked as if it came before: **an innocent group got SIGHUP** |
| `continued-before-orphaning` | So did one that had just been continued |

Our wrong guess had been that the lag "only lets a terminal stop come first". It does, but then the hang-up is owed, and it was not sent. And
the model let any SIGHUP pass in a job that had ever had a stop signal.

## Options

None but the last was built; the costs are counted, not measured.

| Option | Why not |
|---|---|
| Every anchor's exit asks the members, as Linux does | 300 waves on the path of every Ctrl-C |
| Every anchor's exit waits for the tracker | A round trip on that path, and the fact still dies with the tracker |
| Hang up any group that is orphaned and has a stopped member | Wrong for SIGSTOP: Ctrl-Z would hang up every job's first group |
| **The stop pays** | Chosen |

A stop asks the tracker for a *review*. "Anchored" takes an anchor that has just heard from its parent, and that anchor is marked as a
*witness*. The stopped process records that it is owed a hang-up, and the record moves with it. Only a witness's exit waits for another review,
which finds a new witness or hangs the group up. After a failure, each tracker reviews the groups that have stopped members. SIGHUP and SIGCONT
are one wave, so no failure can part them. A job that never stops sends no message more.

**What it costs.** `kill -STOP` returns when its targets have stopped, which takes the group's tracker and an anchor's parent; if one is silent it waits for the
verdict, though the targets are held at once. A parent that leaves living children now waits a round trip for them to hear, before its exit
is reported. That also closed a gap that we had not listed: `getppid` could name a parent that had already been waited for.

## What the new checker found

In the first 100,000 schedules, one bug in the new code: a member that had stopped in an orphaned group, and was moving when the group gained an anchor,
never learnt that it was owed a hang-up after all. The review now repeats that news until no such claim is left. The other five failures
were the model's: it took a `setpgid` that had not returned, or an orphaning by node failure, as ordered before some exit.

Later runs found two more. A child forked into an orphaned group, and ended before its claim had come, anchored it unseen (`anchored-by-a-fork`). And a
job's leader that waited for a child on a silent node could lose its status with its own node, which the ledger's random test caught: a job's status no longer waits.

The checker itself was loosened after some of those runs, each time where a call or an exit that had not yet returned could be ordered either way. Five runs in 400,000 had a "hang-up
without cause". Now a parent's SIGSTOP counts from the start of its kill, and an anchor that was forked into its group counts until its exit is reported, or the call that ends its role has returned. Nor is a
hang-up owed because of a fork whose node has died.

**What is left.** A fork cannot wait, so if its node dies before the news is out, the anchor that it made never counted. When a *node failure* orphans a group, the hang-up follows the cluster's recovery, while the parent is told at the verdict. A SIGCONT
or SIGKILL to the last stopped member in between cancels it.

## Hung up twice, in one schedule of a million

A hang-up was on its way to a stopped member that was moving to a node which had been cut off. A view change ended the review, but rightly not its wave. The new view's review still saw the
debt, and sent a second. Now a review that has met an earlier hang-up looks again once that is over (`8ab00e3`). The new branch was taken in none of 30,000 other schedules, which is why the
smaller campaigns missed it. Scenario `hung-up-once` stages it, and with the mend taken out fails about a third of its runs.
