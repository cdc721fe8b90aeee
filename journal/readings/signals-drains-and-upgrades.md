# An attempt to break the fixes to signals, drains and upgrades

These fixes were read, and then tried on real daemons beside the build from before them: room-203, room-408, room-431, room-566, room-569 to room-571, core-565, core-568,
membership-7, membership-300, membership-407, security-302, security-560, security-567, security-604 to security-606, ops-561 to ops-564, ops-600 to ops-602 and ops-607.
The changes for security-622, room-623, security-624 and security-627 were read too.

## What was found

Two regressions came from [room-203](../bugs/room-203.md), by which a stopped `need --retry` passes its signals on.

- **Signals beyond a full queue were dropped in silence.** Of 70,000 sent to a stopped `need --retry`, each `kill` gave 0 and 65,536 arrived. The attempt's queue refused the rest, and `need` threw that answer away.
- **Ctrl-C left a `need` stopped** if it had been sent SIGSTOP and then SIGTSTP. It noted the second stop, and raised it once the interrupt had continued it. The script's trap waited for it until the grace ended.

Two faults were in tests, and each came from two changes that were sound alone.

- `jobs-status-outlasts-an-upgrade` failed once a job's record had gained `output_host`, since it then wrote a layout that had never existed.
- Three cases still greeted a node with version 5 after the protocol had become 6. One failed its set-up, and `caller-gains-nothing-by-a-reused-pid` passed without reaching its question.

All four have been mended since. Their cases then passed, and so did a repeat of the trials in which attempts and scripts stop and signal a `need`.

## What held

- **No `kill` hung.** An attempt, as a shell and as a real program, sent SIGUSR1, SIGSTOP and SIGTERM to its own `need`. Others sent stops by PID and by group in turn, through nested needs and through `timeout`,
  from three senders at once, with the job's output stalled, and while the attempt's node was paused until it was declared dead.
- **Stopping and starting.** Coordinators were stopped one by one, and beside a paused node. Five machines were shut down together six times, and three of them started again as quickly as before.
- **No data path.** When two or all three coordinators lost their TCP, their seats passed on, a need was granted and `vp wait` answered.
- **An upgrade** from the earlier build, with etcd's data kept, kept the jobs' statuses and counts.
- **Room.** 3,000 tied frames in a queue cost no more processor time than before. Needs passed over a node where their user was at a limit.
- No program of a job began with SIGHUP blocked, and the tickets of 45 users could be revoked.

A user's 17th `vp events` on one node is now refused with a message, as security-604 to security-606 intend.

## The tests

Each of the 22 cases that came with the earlier of these fixes fails on the earlier build. Two of them are for parts that are still open, and the rest pass.
Eleven that depend most on timing passed twice each with four busy loops on every core. The existing tests of sessions, of the gate and of the Python client only gained checks, and are as strict as before.

## What was not tried

Signals in flight while a way through two relays changes; a job whose origin restarts while its frames' nodes die; a kernel without `SO_PEERPIDFD`; and a real upgrade from 0.2.0.
By the code, a ticket that an earlier release issued after a revocation is refused as revoked after an upgrade, so its user must fetch another.
