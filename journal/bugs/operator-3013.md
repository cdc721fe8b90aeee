# operator-3013: a program that keeps forking outlasts a drain's deadline

A program that cannot move, and keeps forking and exiting, outlasts `vp drain --deadline` for ever.

**Found by** an independent test of the operator's tools.

**Cause.** `Deadline::press_process` (`balance/deadline.cc`) signals only a process that has been refused three times, even after the deadline.

**Open.** The case `program-that-keeps-forking-does-not-outlast-a-deadline` asks for the right result, and is expected to fail. It fails on 0.3.0 too.
