# A second reading of the promise check's judges

The reader had written neither the check nor any fix, and compared `tests/promises/checker` at ccc8d14 with its first form. These are verdicts from reading, except where a run is named.

| Change | Finding |
|---|---|
| `moves_tell_the_truth` stops following a job that was hung up because its connection was reset while its client was stopped | As strict for moves. It needs status 129, such a reset, and a reset of that client's machine between the two listings. Earlier moves are still judged. The hang-up itself breaks P87: it is what remains of [faults-4](../bugs/faults-4.md), and is counted as excused |
| With `--crowd`, a job need be listed only for 60 s from its start | **Looser.** Even a job that still ran could drop out of the list after a minute. It is now ten minutes, for which the ledger keeps a record whatever other users do. That is longer than a run, so the judge is as strict as without a crowd |
| A late report of a death is a breach even while etcd has no majority | Stricter, and what the contract says |
| A full run is void if a judge saw nothing | Stricter. If several histories are judged together, one that was narrowed switches this off for all |
| A stranger's calls are left out of the older judges, and a stranger's `vp run` may give any status | No older call is left out. `nobody_gains_a_right` judges the new ones |
| `no_healthy_node_dies` also answers for P53 | Stricter |
| The plots, the clients and the jobs | None was removed. The log's writers sometimes use a mount that caches, which is harder |

**One older gap is closed.** A spell of starvation excuses the death of any node, and most delays, and no amount of it voided a run. Seed 520101 ended with "Nothing broke", although starvation excused 95% of one of its halves.
A run is now void if starvation excuses more than a quarter of it.

**What is still excused.** `gone` for a process that has ended, but which `vp ps` shows as sleeping until its last output has arrived (P25). Lines that the old client wrote just as `vp attach` took over, and that the new one shows again (P73):
in the four cases that were looked at they were one to five lines. `EIO` with a notice, where a lost node's last write cannot be told from another's (P106). The hang-up above (P87).

## The campaign of a farm's work

`tests/faults/work/verdicts.py` let any fault on any node excuse any failure, and passed a check that had no case. Now:

- The record has each job's nodes, and each order to move one of its processes. A fault excuses a loss only if it can kill, and struck the node of that very process, or one to which the job's processes were ordered from there or from the first process's node.
- A job may fail only with 1, 75 or 137, with a word from `vp run`, and after a fault on one of its own nodes. No fault excuses a program's crash.
- The words "node failure" switch off no count. A subreaper must collect every orphan whose forebears' nodes were spared, and so for watched writers and holders of the lock.
- A check with no case fails the run.

`tests/faults/test_work_verdicts.py` holds made-up records to each of these. The same reader wrote these changes, and nobody else has read them.
Any fault still excuses a neighbour's loss, since a neighbour's nodes are not recorded. `report.py`, which judges the other campaigns, still passes a check with no case.
