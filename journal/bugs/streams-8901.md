# streams-8901: a file is lost with its home just as a real program starts there with it open

One node's failure must not cost a file (P106). This is what the mend of [streams-73](streams-73.md) leaves for a file that is only read. The reader is killed aloud, and gets no wrong line.

**Found by** [the promise check](../promise-runs.md#for-version-040), once.

**Cause, by reading.** When a program is given the kernel's descriptor, `Deputies::note_lent` tells the deputies at once that the file is lent, and not yet watched. An heir refuses such a record.
They learn better only from the first record after the agent's answer. That is sent for an entry in the job's backlog, which waits behind any output, or else for the next call or the next look, within 250 ms.

**Open.** The case `list-outlives-a-node-where-a-program-was-just-starting-with-it` keeps output waiting, and fails the node as soon as the program runs. It is expected to fail, but races, and can pass on a busy host.
Its control fails the node a second later, and passes. The check's record fits, but does not say when its program began to run. Three tries that stopped the home's agents before the program's start showed nothing.

**Weighed, and not built.** A record that is sent upon the agent's answer would shorten the gap, but not close it. To close it, the watch must be in force before the program has the descriptor, and before a later deputy has its first record.
