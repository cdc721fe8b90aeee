# room-83: a killed program's output was lost with status 0 while its agent was stalled

A program that printed fast was killed while its agent was stalled. Its script went on and exited with 0, and so did `vp run`, although 52,000 lines whose writes had returned never came.

**Found by** [an independent attack on the fixes to stopped clients, attaching and room](../readings/jobs.md).

SIGKILL waits only 2 s for an agent. The loss was told only when the agent sent those lines at last, which could be after the job's end, or never.
After the first second the daemon now asks the agent a question. If that has no answer by the next, and the agent has been allowed to write behind, the job gets a notice before the program is reported dead.
An agent that answers has sent what it held, so a program that is only slow to die costs no notice.

The case is `status-stays-though-a-stalled-agent-held-output`. Such a job gives 1 even if the agent held nothing, since nobody can tell.

At first the notice also came if the agent stalled just after it had told of a program's end, as by SIGPIPE. It sends all that it holds ahead of that news, so there is no notice then.
The case is `status-is-0-though-an-agent-stalls-after-telling-of-an-exit`.
