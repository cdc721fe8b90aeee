# clients-268: `vp attach` during a stall can repeat a moving program's line

If `vp attach` is begun while the whole cluster is stalled, and a real program of the job is moved as the stall ends, a line of that program could go to both the old client and the new.

**Found by** [the promise check](../promise-runs.md), in seeds 810103 and 810113.

**Cause,** by reading, and not proved. The stall makes the client seem silent, so the program moves with its write unanswered, and makes it again at its destination. One client would know the repetition by its name.
But since [promises-10](promises-10.md) a new client is told only of the calls that were written behind, and not of the writes that waited for their answers.

**Mended.** The old client's gateway keeps the names of the last 16,384 writes that were answered after a silence, and the new client takes those for done.
The case `attach-during-a-stall-repeats-no-line` races. It failed in most runs before, and passed three of three after.
