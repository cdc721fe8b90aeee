# streams-73: a file that a real program at its home had open for reading is lost with that node

A real program at a file's home is given the kernel's own descriptor, and its reads are not seen. So an heir cannot know the offset, and readers elsewhere are killed for lost input.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

**Open at 2262ee74.** It was staged, and no fix was built. The recorded offset is up to 250 ms old. To go on from there would give lines out twice that a program had acted on, which is worse than the kill.
A fix must give the home's own programs a proxy once the file has a holder elsewhere, and a running program would have to exchange its descriptor. The case is `list-outlives-a-node-where-a-program-had-it-open`.

**Mended.** No proxy is needed. While such a file has a deputy, the agent looks at its offset before each message to the daemon. A change puts an entry in the job's backlog, which is acknowledged when the deputies have the offset, and all that the programs do next waits for that. A first design added the entry at every exit, move and signal, but the core asks for those debts again until none is new, so it would never have ended. A file that is also open for writing, or a job's 33rd, still kills its reader aloud.

**An attempt for a file that is open to read and write failed** ([the patch](../paths/inherit-read-write-files.patch)). It watched the offset in the same way, and let the heir go on if the size and the time of the last change were as recorded.
An independent test broke it three ways, so we took it out:

- A read or a seek changes neither, so the heir's write landed on what the lost program had read (streams-3500, `write-follows-what-a-lost-program-had-read-through-the-same-descriptor`).
- On NFS, the lost program's cached write later undid a confirmed one (streams-3503, `write-is-not-undone-by-the-cache-of-a-lost-program-that-shared-the-descriptor`).
- Such files used up a job's 32 watches (streams-3504, `list-outlives-its-node-beside-many-files-open-to-read-and-write`).

An heir that serves reads and fails every write, with watches of its own, would avoid all three. It has not been built.

**Open.** If a node fails while a program there has a file open for reading and writing, processes elsewhere that read through the same descriptor are killed.
The case `list-outlives-a-node-where-a-program-had-it-open-for-writing-too` asks for the right result, and is expected to fail.
