# core-61: a notice could die with its node, and leave a job with status 0

A process that had caused a notice could exit, or move away, and its node die before any coordinator had heard. The job then ended with 0 and no word.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

Until a notice is stored, it now goes with each exit report and each move of the job's processes from that node, and the receiving node submits it too. Nothing waits for the store.
`ANoticeLeavesItsNodeWithTheJobsProcess` in `tests/ledger` checks the move; no test stages the exit. The two messages have grown by a byte.

**Orphans that die with every coordinator.** The coordinators kept the list of nodes with orphans only in memory. The first one now copies it to the store, 250 ms after a change, and reads it back when it is new.
Since the copy may be that much behind, the notice says "probably". The case is `orphan-lost-with-all-coordinators-is-told-of`. It costs at most four writes a second, to the new keys `orphans/`.

**While etcd stalls.** An orphan that the store had not heard of was still not named. Its node now tells the job's origin too, which gives the notice if that node dies and none of the coordinators that were told is left.
The case is `orphan-lost-with-all-coordinators-while-etcd-stalls-is-told-of`. It costs one more message each time that a node's list changes, for each origin in it.

**If the origin dies too: mended, by saying so.** Nobody is then left who knows of the orphan. To prevent that, a parent's exit and an orphan's move would have to wait for etcd, through whose loss processes are promised to run on.
So the new coordinators give a notice to every unfinished job whose origin failed with all the former ones: node failure may have killed some of its processes (`LostWitnesses`). A job that lost nothing gets it too.
The case is `orphan-lost-with-its-origin-and-all-coordinators-while-etcd-stalls-is-told-of`.
A node that dies within moments of an orphan's exit may also be blamed for it, which has not been staged.

`vp jobs` now has a field `lost`, which is null whenever a loss is only possible or probable, so that no script need read the notice's text.
The orphan may have been a need, whose loss [fails its job](../lost-work.md#one-rule). So such a job's 0 becomes 1, unless it has `--allow-loss`, or its first process's exit shows that it never had an orphan.

**Why no fix can be exact.** While etcd stalls, let a subshell on a coordinator's node fork there, and exit. In one run the orphan then ends, and in another it runs on. That node fails with all that it has told.
The survivors are in the same state in both runs, so `lost` cannot be right in both. One more witness only enlarges the set that must fail. To be safe from every set, the news must be on every node or in etcd before the process goes on,
and work is promised to wait neither for a silent node that it does not use, nor for etcd. A further witness would pass the case below and leave the kind, so none was added.

**Open, and loud.** If a job's first node fails with all the coordinators while etcd stalls, nobody can say whether its background processes were killed. The case `orphan-lost-with-its-origin-and-all-coordinators-while-etcd-stalls-is-told-of` holds it to status 1.
The case `orphan-lost-with-its-origin-and-all-coordinators-is-recorded-as-lost` asks for the right result, and is expected to fail.

**An independent reading of the argument.** It does not hold, since neither the brief nor the contract promises that work goes on without etcd: progress needs its majority, and a stall may cost time but never a right answer. Left to try is to make the exit or move that gives a node its first orphan of a job wait until etcd has that, and to store the last orphan's end likewise. That costs availability while etcd stalls, so the README's word that jobs then run on, and the case's set-up, would have to allow for the wait.
