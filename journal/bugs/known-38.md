# known-38: make ignores the status of `$(shell ...)`

make ignores the status of `$(shell ...)`, so if that command's node fails the job can give 0, with a notice and no frames.

**Found by** an independent test of version 0.3.0.

**Cause,** from reading. The parent ignores the status.

**Open.** No fix has been tried. It is shown by `make-does-not-give-0-when-its-shell-function-is-lost`.
