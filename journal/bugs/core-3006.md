# core-3006: a retried need gets no parent-death signal

Found by an independent test of the core.

Under `need --retry`, `PR_SET_PDEATHSIG` does not fire when the launcher ends, so the frame runs on.

**Cause.** The parent of an attempt is the `need` that stayed behind, which outlives the launcher (`Signals::on_parent_ended` in `vproc/signals/signals.cc`).

**Test.** `retried-need-gets-its-parent-death-signal`.

**Ended as a stated limit,** which is no fix: [it is the same on Linux](../same-on-linux.md). `retried-need-stands-between-as-timeout-does` asserts what is promised, in place of `retried-need-gets-its-parent-death-signal`.

**Open again.** A stated limit is no fix, so those cases are back, and are expected to fail.
