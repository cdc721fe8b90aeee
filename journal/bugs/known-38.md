# known-38: make ignores the status of `$(shell ...)`

make ignores the status of `$(shell ...)`, so if that command's node fails the job can give 0, with a notice and no frames.

**Found by** an independent test of version 0.3.0.

**Cause,** from reading. The parent ignores the status.

**Open.** make collects the status just as a program does that handles the loss, and that one must keep its own status. Only make's name could tell them apart.
To keep every child that writes to its parent's pipe beside it would stop Python's pools from spreading, and the case moves the child by hand. It is shown by `make-does-not-give-0-when-its-shell-function-is-lost`.
