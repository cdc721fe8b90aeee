# streams-73: a file that a real program at its home had open for reading is lost with that node

A real program at a file's home is given the kernel's own descriptor, and its reads are not seen. So an heir cannot know the offset, and readers elsewhere are killed for lost input.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

**Still open.** It was staged, and no fix was built. The recorded offset is up to 250 ms old. To go on from there would give lines out twice that a program had acted on, which is worse than the kill.
A fix must give the home's own programs a proxy once the file has a holder elsewhere, and a running program would have to exchange its descriptor. The case is `list-outlives-a-node-where-a-program-had-it-open`.

A user sees: if a node fails on which a script opened a list and started a real program, the script's next read of that list on another node kills it, with status 137.
