# operator-1002: stopping daemons in turn ended a retried job with no frames

Found by an independent test of the operator's tools. The frames' daemons stopped first. The script's `wait` returned, and the job gave 0.

**Cause.** A stop counted as the loss of a job only on the node of its first process.

**Fix.** A stopping daemon puts a notice on each job whose work it ends, and such a job is run again once it has ended. That uses no retry unless the machine is transient, or an upgrade could use them all. See [the decision](../lost-work.md).

**Cost.** A script with a retry left is run again even if it had made up for the loss itself.

**Tests.** `retried-job-is-run-again-after-every-daemon-is-stopped-in-turn`.
