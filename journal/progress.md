# Counting frames, running a job again, and limits on memory

Everything here is reasoned unless it says otherwise. The tests named at the end of each part are what was run.

## Counting

**The problem.** A job whose frames had all crashed was listed as "exited 0". A full farm ends about 1,600 frames of 20 s each second, so a store write
for each is out, and the main job must not pay at all.

| Option | Why not |
|---|---|
| Carry the counts up the tree with exit reports, as resource usage is | The death of a parent loses all that was below it, just when the counts are wanted |
| Count at the parent, which learns each child's fate exactly once | The most exact, but every child's entry and report would need a mark, on the main job's path |
| Ask every node when somebody looks | Dead nodes cannot answer, and `vp top` would ask 1,000 nodes each second |
| A counter for each node on the job's record | A thousand entries, copied at each write |
| **Each node pushes its running total to the coordinators** | Chosen. Only dead nodes' totals go on the record, beside the sum |

A running total can be told twice with no harm, so a new coordinator is simply told everything again. Reports go to all three coordinators, since the first
one runs frames too and may be the node that dies. They leave at once: with a delay of a second, a death would misstate every frame that began or ended in it.
The price is three small messages for each turn in which a need begins or ends.

The record must merge alike in any order. A list of failures bounded by bytes does not: which entries fit depends on what came first. So the bound is a count.

`tests/client/progress_test.cc` compares the counts with what the parent's `wait` saw, over 200 schedules with a crash and a drain.

## Running a job again

A client can run its own job again, and does. A detached job has no client, and a supervising process would be as mortal as the job. So the request is kept
on the job's record, and the first coordinator starts it. It holds the environment, so coordinators blank it in every answer, and drop it when the job is over.
A job's ID is its first process's PID, so each attempt is a new job, and `vp wait` follows the chain.

Two coordinators must not both start it. One acts only in a settled view, and gives up at the next view; whatever it had submitted reaches its successor before
that view settles. `tests/client/rerun_test.cc` kills or drains the coordinator around that moment, over 150 schedules.

## Memory

Summing resident sizes would kill a Python pool whose workers share one large parent: eight forks of 80 MiB show as 700 MiB. Proportional sizes are right, but
reading them walks the page tables. So resident sizes, read only when a program's clock has moved, raise the suspicion, and proportional sizes decide.

For work that asked for nothing, our first thought was to hold every node to its stated memory. But a local cluster's nodes each state a share of the machine,
so that would kill programs that harm nobody. It yields only to what needs on the same node are really using.

A program could enter its cgroup before it executes, which would charge everything. That needs a cgroup that the user may write to, and so may leave. The daemon
moves it instead, on a thread, after checking that the PID which the agent gave is that user's and is in one of our cgroups. `tests/e2e/test_cgroups.py` skips unless it is given a subtree.
The only machines on which we could have one bind the memory controller to version 1, so the daemon now takes either version. The first real run found that a need's cgroup stayed behind
whenever its last program was still dying at the release, until some later need ended. Its removal is now tried again. Version 2 differs in three file names and in how the subtree is prepared, and has still not run.

## A machine that runs short

Nodes' stated memory says nothing of a neighbour outside vproc, so each daemon reads the machine's available memory with its heartbeat, or every eighth while it has no real program.
We first meant to tell the matcher how much is missing, and have it grant only what really fits. But by default a node states all of the machine's memory, so some is always missing, and the
last core's need would never fit (reasoned). So a node says only whether it is short. The tests cover `/proc/meminfo` with a file; no machine has really been run out of memory for this.
