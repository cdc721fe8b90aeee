# core-80: a process that was lost with its parent is not found for a moment, though a subreaper then collects it

`vpsim random --subreapers` found it about once in 50,000 schedules.

**Found by** the simulator's random schedules.

A PID is found through its origin, which knows the nodes of the process and of its parent. When both had died it knew of nobody, since a subreaper's deposit ([core-62](core-62.md)) made no claim.
So `kill` and `getpgid` gave "no such process" from the verdict until the origin had heard of the adoption, and the number was free for that moment.

A deposit now claims its PID, group and session while it is in doubt, and while its subreaper is moving. A parent that exits does the same for each child until that has its next parent.
A view does not settle before those claims are in. The origin keeps a user's question waiting while there is one, and answers the core's own questions at once, since the adoption depends on them.

The scenarios are `adopted-zombie-is-found` and `lost-orphan-is-found`, and `make test` runs 2,000 schedules with subreapers. The exiting parent's part was found by seed 2000000000103032.
One other schedule of 30,000 failed, as it did before: the trial demanded a report of a lost process that a subreaper which ignores SIGCHLD had adopted and dropped. That is now excused.

After a node failure a subreaper's node sends up to six more small messages for each descendant. Jobs without a subreaper pay a byte in `Locate`.

At first a listing did not wait, and lacked that zombie, and `kill -0` said that its group did not exist. For a group or a session, both now wait at the origin as a signal does.
A listing of a job or of the cluster waits at each node for the adoptions that are in doubt there, unless it is partial and its time is up. The scenario is `lost-orphan-is-listed`, and `Visit` has a byte more.

`setpgid` into a group that had only such a zombie did not wait either, and gave `EPERM` in that moment. It was feared that an adoption might be waiting for the call, but none does: a change of group holds up only its process's moves.
So the search for a group's members, which `setpgid`, `setsid` and `tcsetpgrp` make, now waits as a probe does. The scenario is `lost-orphans-group-is-joined`.
