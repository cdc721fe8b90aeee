# core-4010: pgrep takes a silent node for no match

Found by an independent test of the core.

While a node of the job is silent for 12 s with no verdict, `pgrep`, `pkill`, `pidwait` and bash's `[ -d /proc/PID ]` find nothing, even on healthy nodes. A script goes on too early, and the job gives 0 with a warning.

**Cause.** `Census::give_up` (`procview/census.cc:142`) fails the look with `ENOLINK`, which those programs take for absence. Its notice has `forbids_success = false`.

**Fix.** A real program's look is asked again until the node answers or has its verdict. A fatal signal ends the wait. The case no longer accepts a failure.

**Test.** `pgrep-does-not-take-a-silent-node-for-no-match`.
