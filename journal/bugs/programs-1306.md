# programs-1306: a child that had exited was reported as killed with its group

**Found by** an independent test of the mends to signals and pipes, for 81 of 2,000 children.

**Cause.** The fix of [core-1201](core-1201.md) left groups out, lest a reader exit with 0 on seeing its writer die.

**Fix.** An agent holds all its members before it kills any. One that has had SIGKILL now stays held for good, so any exit that it makes had begun before. So the kernel's status counts for a group too.

**Tests.** `child-that-has-exited-keeps-its-status-after-its-group-is-killed`, and for the opposite mistake `killed-group-does-not-see-its-own-members-end`. It costs nothing.
