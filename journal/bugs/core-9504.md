# core-9504: a move that is given up fails its job, if the destination's agent was lost

Found by an independent test of the core.

An interrupted move is promised to leave the process running at its source.

If the job's agent or the spawner at the destination is killed in mid-move, the program does run on at its source, and finishes. But the job gives 1, and says that
"the job's files and programs on a node were lost with its agent there". It had none there. That was so in all 22 moves that such a kill ended.

**Cause.** `AgentLink::lose` (`agent/agents.cc`) takes an agent to have been in use if anything holds its link, and a half-built arrival does. `AgentReports` then adds a notice that forbids success.

**Elsewhere.** If only the half-built copy is killed, as it would be for lack of memory, the job is unharmed. But `vp migrate` may then say "PID: it was killed" of a living process (`native/move/startup.cc`).
In both forms it gives 1, a final no, though the move could be tried again. By reading, a program that is being placed is such an arrival too.

**Suggested fix.** Give the notice only if a resident program, an open file or a pipe was lost with the agent. Answer such a move with 75, and say that it was the copy that was killed.

**Open.** The case is `move-whose-destination-loses-its-agent-costs-the-job-nothing`.
