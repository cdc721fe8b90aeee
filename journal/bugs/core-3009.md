# core-3009: a retried need loses a signal's sender, and SIGCHLD

Found by an independent test of the core.

Under `need --retry`, a signal arrives with the wrong sender, and a SIGCHLD from `kill` does not arrive.

**Cause.** `Retrier::send` in `shell/retrier.cc` sends it anew under the PID of `need`, and line 300 leaves SIGCHLD ignored there.

**Test.** `signal-through-a-retried-need-keeps-its-sender`, `sigchld-from-kill-reaches-a-retried-need`.

**Ended as a stated limit,** which is no fix: [it is the same on Linux](../same-on-linux.md). `retried-need-stands-between-as-timeout-does` asserts what is promised, in place of `signal-through-a-retried-need-keeps-its-sender`, `sigchld-from-kill-reaches-a-retried-need`.

**Open again.** A stated limit is no fix, so those cases are back, and are expected to fail.
