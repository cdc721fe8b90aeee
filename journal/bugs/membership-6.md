# membership-6: a program on a node that was being stopped ran on after it was reported dead

**How it showed.** After `stop_timeout`, a program that could not move began about 70 more writes after its parent had heard "killed by node failure".

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** A node that leaves is dropped with no wait, but its programs were killed only when it heard of that view.

**Fix.** The daemon ends its incarnation first, and waits until its spawners have let go of the lifeline, which they do when their programs have ended. It then asks to be dropped.
It waits at most a second: a program whose exit hangs has had SIGKILL, and begins nothing new.

**Test.** `program-of-a-stopped-node-writes-nothing-after-its-death`.

**Cost.** A stop takes a few milliseconds longer, or a second if a spawner was ever killed.
