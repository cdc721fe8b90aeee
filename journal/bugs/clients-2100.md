# clients-2100: a repeated SIGSTOP stops the resumed job

**Found by** reading the mend of [clients-1206](clients-1206.md), which leaves it.

**Cause.** A job's record notes only the calls that tell it to end, and 32 of those for each attempt. Any other is known only to the processes that had it, so its repeat under the same `--request-id` follows the job to a later attempt.

**Open.** To note every signal would cost each a write to the store, with no bound on their number. That was not built. It is shown by `repeated-stop-does-not-reach-the-resumed-job`.
