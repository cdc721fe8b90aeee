# room-431: a drain waits for a tied shot whose queued frames suit no other open node

A shot keeps its files in `/tmp`, and its queued frames ask for a tag that only its machine has. `vp drain --wait` waits for the shot, and the frames wait for the drain. `vp undrain` lets them run.

**Found by** an independent attack on the fix of [room-402](room-402.md).

**Cause.** That fix covers a demand that is known to be tied to its machine, which the queue learns only when a move to another machine is refused. If no other open node suits, no move is tried.

**Open.** No fix has been tried. To grant every such demand would keep a draining machine busy with the whole queue of a job that could leave. A refused move of the drain itself should narrow the range of the queued process.

**Test.** `drain-that-waits-lets-a-tied-shot-finish-frames-that-need-its-machines-tag`, which is expected to fail.
