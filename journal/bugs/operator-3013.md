# operator-3013: a program that keeps forking outlasts a drain's deadline

A program that cannot move, and keeps forking and exiting, outlasts `vp drain --deadline` for ever.

**Found by** an independent test of the operator's tools.

**Cause.** `Deadline::press_process` (`balance/deadline.cc`) signals only a process that has been refused three times, even after the deadline.

**Fix.** Once SIGTERM is due, the deadline counts a job's real programs that are born, refused a move and gone, one after another. After three, each program that the job begins there gets SIGKILL as soon as that is due.

**Not chosen.** Believing one refusal after the deadline. It may come from a destination that has just begun to drain, and a script that can move must not be ended.

**Test.** `program-that-keeps-forking-does-not-outlast-a-deadline`.

**Cost.** Such a program gets no SIGTERM. The count is by sampling ten times a second, so a program that forks much faster than a move is refused may take longer to be caught.
