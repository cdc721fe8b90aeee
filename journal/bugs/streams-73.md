# streams-73: a file that a real program at its home had open for reading is lost with that node

A real program at a file's home is given the kernel's own descriptor, and its reads are not seen. So an heir cannot know the offset, and readers elsewhere are killed for lost input.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

**Open at 2262ee74.** It was staged, and no fix was built. The recorded offset is up to 250 ms old. To go on from there would give lines out twice that a program had acted on, which is worse than the kill.
A fix must give the home's own programs a proxy once the file has a holder elsewhere, and a running program would have to exchange its descriptor. The case is `list-outlives-a-node-where-a-program-had-it-open`.

**Mended.** No proxy is needed. While such a file has a deputy, the agent looks at its offset before each message to the daemon. A change puts an entry in the job's backlog, which is acknowledged when the deputies have the offset, and all that the programs do next waits for that. A first design added the entry at every exit, move and signal, but the core asks for those debts again until none is new, so it would never have ended. A file that is also open for writing, or a job's 33rd, still kills its reader aloud.

**Mended for a file that is open to read and write.** Its offset is watched in the same way. But others may have seen a program's later write in the file, and an heir must not write over it.
So the record has the time of the last change, and the heir goes on only if that and the size are the same.
The holding that stands for unseen reads had to get the file's true access, since a process that arrives meanwhile shares it.
The cases are `list-outlives-a-node-where-a-program-had-it-open-for-writing-too` and `file-that-a-lost-program-had-just-rewritten-is-not-written-over`.

**Cost.** While another node holds such a file, what a program does through vproc after using it waits for a flush and for the deputies.

**Left,** with no case. The file is lost, aloud, if it was changed in the home's last 250 ms, or is a job's 33rd. A rewrite within the same tick of the file's clock as the recorded one is not seen.
