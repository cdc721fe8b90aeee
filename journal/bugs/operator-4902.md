# operator-4902: a drain waits for a whole shot whose frames are subshells with local caches

`vp drain --wait` does not end with the running frame. The script stays, and forks each later frame on the draining node.

**Found by** an independent test of the mend of [operator-3011](operator-3011.md), which brought it.

**Cause.** The script may leave only while its job has no anchor there. That is so for a few milliseconds between two frames, and `Drain::step` (`balance/drain.cc`) is not woken by an anchor's end.

**Tried, and undone.** Only a process that was there when the drain began held its job back. That parted a held script from its next frame ([operator-5208](operator-5208.md)), and a failed job is worse than a long wait.
A mend must move the script between two frames, or have it fork on another node.

**Narrowed.** A socket or FIFO no longer [anchors a job](../closed-and-sealed.md), as `drain-that-waits-ends-with-the-running-frame-that-has-a-socket` shows. Frames that write in a [local place](../local-places.md) all need that machine, so the drain rightly waits for their job.
What is left is a frame that listens on a TCP port, which the case now does.

**Fix.** When an anchor ends, the drain moves those who had stayed for it, and only then is its exit told. So the script is still in `wait` when it leaves, and forks its next frame elsewhere.
The exit waits for at most 2 s, since a destination may be silent, and not at all at a SIGKILL.

**Not chosen.** Only waking the drain at the exit. The script's move would then race its next fork, and could part it from a child that has just begun to listen.

**Test.** `drain-that-waits-ends-with-the-running-frame-of-a-forking-shot`.
