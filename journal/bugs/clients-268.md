# clients-268: `vp attach` during a stall can repeat a moving program's line

A user sees: if `vp attach` is begun while the whole cluster is stalled, and a real program of the job is moved as the stall ends, a line of that program can go to both the old client and the new.

**Found by** [the promise check](../promise-runs.md), in seeds 810103 and 810113.

**Cause,** by reading, and not proved. The stall makes the client seem silent, so the program moves with its write unanswered, and makes it again at its destination. One client would know the repetition by its name.
But since [promises-10](promises-10.md) a new client is told only of the calls that were written behind, and not of the writes that waited for their answers.

**Still open.** No fix has been tried. The old client's gateway would have to keep the names of the writes that were answered after it had reported a silence, and the new client take those for done.
The case `attach-during-a-stall-repeats-no-line` shows it in most runs.
