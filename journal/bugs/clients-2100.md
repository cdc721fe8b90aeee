# clients-2100: a repeated SIGSTOP stops the resumed job

**Found by** reading the mend of [clients-1206](clients-1206.md), which leaves it.

**Cause.** A job's record notes only the calls that tell it to end, and 32 of those for each attempt. Any other is known only to the processes that had it, so its repeat under the same `--request-id` follows the job to a later attempt.

**Fix.** The record also notes up to 32 other signals that come with their caller's own ID. Those cost a write to the store already, and only they can be repeated long afterwards.

**Not mended.** An attempt's 33rd such signal, and a prompt repeat under an ID that `vp` made up.

**Test.** `repeated-stop-does-not-reach-the-resumed-job`.
