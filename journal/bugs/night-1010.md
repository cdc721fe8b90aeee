# night-1010: a script with no final `wait` lost its queued frames, and gave 0

Found by an independent test of the night's work. The script had ended, and the node with its queued frames failed.

**Cause.** Only the loss of the first process counted.

**Fix.** Nodes tell the coordinators which jobs have needs among their orphans. The loss of one, or its end at a deadline, fails the job, or has it run again. See [the decision](../lost-work.md).

**Not mended.** A parent that outlives the loss, and then ends without waiting, still counts as having heard.

**Tests.** `retried-shot-with-no-final-wait-loses-no-queued-frame`, `job-whose-need-is-lost-unheard-does-not-give-0`.
