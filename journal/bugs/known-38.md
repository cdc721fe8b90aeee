# known-38: make ignores the status of `$(shell ...)`

make ignores the status of `$(shell ...)`, so if that command's node fails the job can give 0, with a notice and no frames.

**Found by** an independent test of version 0.3.0.

**Cause,** from reading. The parent ignores the status.

**Fix.** make is killed as it collects that child, before it can build by a short list. Its caller gets 137, and `vp run` says why. make's exported `shell_function_pid` tells that child from a recipe's. See [the decision](../lost-work.md#interpreters-that-collect-for-their-scripts).

**Cost.** A Makefile that would have looked at `.SHELLSTATUS` is killed too. The job fails, and `--retry` does not run it again by itself.

**Not mended.** A make that exports no symbols. A loss that the command itself passes over, as `lost | sort` does.

**Tests.** `make-does-not-give-0-when-its-shell-function-is-lost`, `make-builds-nothing-from-a-list-that-was-cut-short`.
