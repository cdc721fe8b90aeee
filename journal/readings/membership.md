# A second reading of the fixes to membership

## Tests that were changed

- `Moves.AReadOfOneLineLeavesTheRest` runs its script five times, and expects the same output each time. Its guard, that something moved, is now easier to meet; the check of the output is stricter.
- `tests/faults/record.py` excuses a death if broken links cut that very node from two coordinators of one term for 2.5 s. That is a new excuse, but such a node can have no lease, and any other broken link must still kill nobody.
- The plants `slow-verdict` and `stall-kills` quote a line that changed, and do what they did.
- `ASettingIsMadeOnceAndSurvivesARestartOfEverything` follows a changed call, and is as strict.
- `models/lease.pml` has a third term and four more refutations. None of its earlier checks is weaker.

## What broke

- A restart of the lone coordinator beyond a cut ended the others' work after 6 s ([membership-3](../bugs/membership-3.md)).
- More than a tenth of the nodes could be listed as down for want of a data path, and one that had been idle could be removed with work on it ([membership-7](../bugs/membership-7.md)).

## What held

- By reading: a former coordinator counts as a vote only for the incarnation that had the seat, and never after a verdict for silence. A joiner whose view is older than its death is not kept out,
  since the invitation brings it the current view. A stopping daemon may end its incarnation any number of times.
- A cold start on four cores, and a start after `down --keep`, with 250 and 600 nodes: nobody was declared dead. The first took 5.8 to 6.7 s and 15 s, where it took 5.0 to 5.9 s and 12 s before the fixes, on a crowded machine.
- Fresh seeds, with no failure: 25,000 of membership's random faults, 15,000 with changing seats, 1,000 or more of each lasting fault and each test of data paths, 13,500 of the ledger, and 55,000 schedules or more of each kind in the simulator.

## The musters, the pleas and the confined root

**Tests that were changed.** `models/wave.pml` lets a tracker answer early, as the code does, and has one more refutation. A fifth of the simulator's larger chaos runs are now a trickle of crashes; no check is weaker. `machines` takes one more argument.

**What broke.** Two crashes in a row could hide an orphan's loss ([membership-81](../bugs/membership-81.md)), and one pause could put a verdict past 10 s ([membership-80](../bugs/membership-80.md)). By reading, both are older than the musters.

**What held.**

- By reading: a coordinator answers a muster only once its notices of lost orphans are filed, so a job that had a dead node ends after them. A lost stream's ruling goes only to a process that still holds it, whose job has therefore not ended.
  A lock that is closed at a dead home is told of without a ruling. Nodes that crash just after a plea have 6 s held against them from that plea.
- `NoJobEndsBeforeItsLossIsToldOf...` passed 6,600 seeds once membership-81 was mended.
- Fresh seeds, with no failure: 40 times as many as one `make test` draws in `tests/membership`, 20,000 of the ledger's random faults, and 30,000 schedules in the simulator.
- `ShotCrossings` draws no fresh seed, and gave the same times to the microsecond in two runs. But with three of six seeds of the simulator, one or two of its counts are higher by one, since the times lie near a multiple of a crossing.
  Every such Ctrl-C still ended with 130. So it hides no wrong answer, but any change to the simulator's draws can make it fail, every time.
- The refusal of a root outside the daemon's PID namespace is kept: see [membership-70](../bugs/membership-70.md).
