# Notices: what a job's status does not show

**The problem.** `producer | while read ...` ends with status 0 when node failure kills the producer. Files left on another machine, and lost
output, have the same shape: some node learns a fact that the user must hear, and the status may come from any other node at any moment.
The main job ends by its leader's word alone ([the end of a job](job-end.md)), and must not pay for this.

**Options, all reasoned and not measured.**

| Option | Why not |
|---|---|
| Carry notices up the tree in exit reports | Orphans report to nobody, and nodes with no process could not speak |
| Ask every node of the job at its end | A fan-in over hundreds of nodes, between Ctrl-C and the prompt |
| Hold the node's exit reports until the notice is stored | A stalled store would hold up SIGKILL and reports of node failure |
| **Send it to the ledger, and force the slow end** | Chosen |

A notice is merged into the job's record like any other news. The node marks its processes of the job as having left something behind, which
the exit reports already carry as one bit, so the leader's exit no longer proves the end. The node also keeps its place in the job's node set until
the notice is stored, so the slow end waits for it. A job without notices sends nothing more, and its record grows by one byte.

A notice is lost if its node dies before any coordinator has it. Whoever cannot accept that waits for the `stored` callback.

## Processes that have no parent to miss them

A parent reports a lost child. An orphan has none, and neither has a child whose parent exits before the verdict.

- The tracker knows that a dead node claimed the job, but claims linger for 250 ms after the last process, and the tracker may be the dead node.
  That would blame nodes that ran nothing, and miss others.
- So a node tells the coordinators which jobs have orphans on it, and they add the notice when it dies.

The first version told them 10 ms later and waited for nothing. A simulated test with random moves and a crash lost a worker in silence at its 58th
seed: the node died 1.2 ms after it had answered the exiting parent. The mend is the core's own rule, that whoever passes something on holds it until the
receiver has it. A new orphan's node answers its parent, or the source of its move, only once a majority of the coordinators has the news.
A process that is already dying is exempt, so a Ctrl-C does not wait for this.

If the node dies before that answer, the parent or the source adds the notice. Our first wording said that the process was killed, and reported it as
lost. The simulator's model refused 2 schedules in 10,000 for that claim: the process may have ended, or moved on, just before. So this notice
says "probably", and no loss of a particular process is reported.

What remains: the coordinators keep this in memory, so an orphan that dies together with all of them is not named. And a node that dies within
moments of an orphan's own exit, or of a leader's that left children, may be blamed for it.
