# room-431: a drain waits for a tied shot whose queued frames suit no other open node

A shot keeps its files in `/tmp`, and its queued frames ask for a tag that only its machine has. `vp drain --wait` waits for the shot, and the frames wait for the drain. `vp undrain` lets them run.

**Found by** an independent attack on the fix of [room-402](room-402.md).

**Cause.** That fix covers a demand that is known to be tied to its machine, which the queue learns only when a move to another machine is refused. If no other open node suits, no move is tried.

**Fix.** A move that is refused for a tie now tells the process so. A queued process on a draining node that suits it then asks only for room on its own machine, which that node may grant.
To grant every such demand would have kept a draining machine busy with the whole queue of a job that could leave.

**Test.** `drain-that-waits-lets-a-tied-shot-finish-frames-that-need-its-machines-tag`.
