# A second reading of the fixes to subreapers, kills and the shell's waits

Somebody who wrote none of them read the changes of d45fcb7a, and tried to break them.

## What broke

- [shell-70](../bugs/shell-70.md) had made `wait` give 147 after a job was stopped and continued over a slow link. That part is undone. Ctrl-Z was not affected, since no parent hears of it.
- The race of `getppid` in [core-71](../bugs/core-71.md) was staged and mended. That of `getpgid` was staged, and is open as [core-80](../bugs/core-80.md).
- The model rejected a right listing after [core-72](../bugs/core-72.md), so `sim.job_control` failed now and then.
- The model's check of subreapers looked at every child at each `wait`. That made `big-origin-flooded` four times slower, and on a busy machine it passed its limit. It now skips a parent that has no subreaper.

## What was only read

- The callback of `Parents::renew_deposits` holds its process by reference. That process can neither finish nor move until the callback has run.
- For the same reason, a process that is killed while it waits for a subreaper on a silent node ends only at that node's verdict.
- Deposits and the table of `KillTargets` are charged to no user's memory. The first are one for each descendant, and the second is bounded for each user.

## Tests that had been changed

- The model let `setpgid` put a lost child into any group. That was looser than [core-72](../bugs/core-72.md) needs. It now excuses only the child's exec and session, and judges the group as before.
- The model's other changes take effect only once a process has been a subreaper, so the two older workloads are judged as strictly as before.
- This reading changed the model's excuses for a lost child whose group was changing: see core-72. Nobody else has read that.
- `liar_test` lost `SetSubreaper`, which is now one of the kinds of `Call` that it draws. The plants `pause-counts` and `setpgid-from-the-grave` only quote the new lines.

## The new plants

| Plant | Caught by |
|---|---|
| `no-deposit-at-birth` | `lost-with-parent` |
| `deposit-not-withdrawn` | A scenario of `exits.txt`, and the 32nd schedule with subreapers |
| `stale-obituary` | The 149th random schedule |
| `subreaper-placed-by-count`, `skipped-view-unasked`, `zombie-adopted-alive` | The scenarios of [core-76](../bugs/core-76.md) and [core-77](../bugs/core-77.md) |

One more admitted a joiner that fewer than a majority of the coordinators had invited. It changed some schedules of `--sick-node`, but none of 1,500 failed, so it was taken out.
That workload demands only that a job gets on, which no longer needs a settled view. No plant shows yet that it can fail.

## A reading of ae8a4990

Three things broke, and are mended: a listing and `kill -0` of a group still missed a lost orphan ([core-80](../bugs/core-80.md)), frames were sent to a new node that could not fork
([membership-7](../bugs/membership-7.md)), and a script whose first argument was `/bin/sh` did not run ([room-82](../bugs/room-82.md)). A matcher without a data path was staged, and is part of membership-7's remainder.

These held: 15,000 fresh schedules with subreapers and 15,000 of the other workloads, 300 more seeds of each simulated test of membership, and 150 of `RoomUnderFaults` and of the new tests of room.
With the mended listing, 20,000 schedules with subreapers also passed a model that did not excuse a process between its loss and its adoption.

These were only read. A deposit's claims pair, since nothing changes a copy that has left. Holdings are sent once in a view, and a grant counts only in its own. The two sides of a lasting cut
cannot take over in turn, since the second takeover spares nobody. An agent does send what it holds ahead of an exit.

- The trial's new excuse was looser than it had to be: it also covered a process that had been adopted alive, long before its node failed. It now needs the process to have been lost by then.
- The test of room-75 has the same mixture and judge as before, on more seeds, and now must pass.
- `adopted-zombie-is-found` has the same steps as when it was expected to fail, and now runs under random faults too.
