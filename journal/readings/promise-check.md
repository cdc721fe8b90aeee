# A reading of the promise check's later changes

The reader had written neither the check nor any fix, and compared `tests/promises` at 8a7372a with 513b4df. These are verdicts from reading, except where a run is named. [promises.md](promises.md) has the reading before.

| Change | Finding |
|---|---|
| P23 skips a canary that was told to exit before any daemon had died | **As strict for the promise,** though it judges less. The old judge presumed that a node was dead 0.4 s after its crash was recorded, and in seed 610103 that took 1.5 s. A canary whose node still lives may exit. The skip ends at the first death of *any* daemon, which cannot be later than that of the canary's own, and a canary that is reported lost is still timed. In the records of seeds 610103 and 610104 it skipped 1 of 55 canaries: the false alarm, whose `exit` was heard 0.13 s before the daemon died. No plant had tried this verdict. Now one does, and is caught |
| The judges of P58 and P120 do not void a run that is only local | **As strict.** Both are new, so no run passes now that was void before. A local cluster has no workstation for a ticket, and no other machine to move a tied program to. Every run that includes separate machines, as `make promises` does, is still void if either saw nothing |
| A daemon is starved only if it has not run at all for 1.5 s, and the check only if a loop that does nothing else is that late | Stricter, since starvation is an excuse. But a machine that is merely slow now gives breaches of P13 and P18 where it gave a void run, as in seed 610111 |
| The excuses for P25, P87 and P106 are gone, and that for repeated lines is narrower | Stricter. A repeat is still excused if the old client was cut off, or its node may have died |
| `leavings_are_brought` also judges the local rig | Stricter for that rig. With both rigs, what it sees there could hide that it saw nothing on separate machines, as is so for most judges |
| The new jobs `unheard` and `clash` are left out of `jobs_end_with_their_status`, `queue` may die of SIGTERM, and the new calls `revoked` and `tug` are left out of the older judges | No older job or call is left out, and each of these has a judge of its own |

**One fault is mended.** The check put the build's folder before its own tools on `PATH`. A full build has the fault tests' `witness` there, so the jobs ran the wrong program. The tools now come first.
