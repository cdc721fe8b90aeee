# A reading of the fixes to tickets, drains, reruns and rekey

This covers promises-12, promises-41, promises-42, core-80, room-300 to room-304, core-300 to core-306, security-300 and security-301. The reader wrote none of them.
Each change to the code was read, and most were then attacked on real clusters. It describes the code as those fixes left it.

## What was found

1. **The fix of core-302 made a rare race common.** A node now sends its local clients a new ticket 100 ms after any node joins. A client that had not yet read its welcome got both frames at once, and `Dialer::Search::hear` let the second replace the first.
   The command then waited 10 s, and gave 75 with "node 1 is not answering". While another node was restarted again and again, 11 of 5,461 runs of `nice vp nodes` failed so. None of 11,551 did before the fix.
2. **A workstation could not turn to nodes that were added after its ticket was fetched.** If all the nodes that the ticket named were down, its `vp run` hung, although the job lived.
3. **A detached job with `--output` in `/tmp` was run again on another machine.** The fix of room-303 looked at the job's folder and arguments, but not at its output. The second attempt's lines stayed on that other machine, and the job gave 1.
4. **A client that began on a farm of one machine got no `vp-standby` when the farm grew.** If it then had SIGSTOP and its node died, the job was hung up.

The last three come from code that the fixes did not change.

## What held

- `vp attach` followed a job through two reruns, showed their output and gave the last status. Ctrl-C ended the latest attempt, and while a rerun was still owed it forbade that rerun.
- A job that was tied to its machine was run again there: twice in a row, with its folder in `/tmp`, and while the machine's other node was briefly paused.
- After a revocation, a client on a farm's machine kept its job through two drains, and through 140 s of SIGSTOP with its node dead. A revoked ticket was refused at once, even with one node paused.
- Stopped frames followed their parent with `need --retry` too, and through `vp migrate`.
- All three steps of a change of the secret harmed no job.
- A `sleep` behind a slow or closed pipe neither hung nor lost a line.

The fix of core-80 and a crash between the renames of `vp cluster rekey` were judged only by reading. A change of the secret was not tried with a left-over `credentials.new`, which it would take for its own draft.

## The tests

The 14 new cases that should pass all failed before the fixes, and all passed after them, also beside 20 busy loops on four cores.
Two of them depend on time: `short-pause-of-the-roomy-node-kills-nothing-for-memory` pauses a node for 2.6 s of its lease, and `stopped-queue-stays-beside-its-parent-through-a-drain` gives the frames 2 s to move. Each passed ten times of ten under that load.
The cases of promises-12 and promises-42 failed before, and passed seven times of seven after. That of promises-41 races: it failed 6 times of 27 before the fix, and never in 27 runs after it.

The change to `pkill-finds-a-long-command-on-another-machine` (checks-108) is as strict as before. It still calls `pkill` once and requires that all four programs end by it. A program that it misses exits with 0 after 20 s, and is not counted.
