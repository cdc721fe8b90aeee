# clients-900: Ctrl-C is late if a workstation's node has just fallen silent

Workers on healthy machines stopped 1.7 to 1.8 s after a Ctrl-C on a workstation whose own node fell silent at that moment. The target is 1 s.

**Found by** [a measurement on separate machines](../readings/mended-bugs-of-wrong-answers.md#ctrl-c-beside-silent-machines).

**Mended.** The client left its node only after 2 s of silence, and the signal waited for that. Now, when a signal has had no answer for 125 ms, the client pings its node. If that is silent for 125 ms more,
the client sends the same request to a second node (`Uplink::hurry`). The request has one ID, so it is delivered once even if both nodes run it, as it already had to be when a stalled node woke.
Every signal that `vp` relays goes this way.

| Other ways | Why not |
|---|---|
| Leave the node sooner | The job's streams move with the client, and that needs the store. Every busy node would lose its clients at Ctrl-C |
| Always send to two nodes | Two waves for each Ctrl-C, on the main job's path |
| Have the standby send it | A client beside several nodes has no standby, and a signal to a group needs an answer first |

**The case then took 4 s, with the fix and without.** Every worker had its signal, but 30 of 36 were inside the `creat` that marks their stop. Since the bug was found, a path on a machine's own disk has come to be
[compared with the job's model](../unlike-machines.md), which here is the silent node, and the rig's shared folder counts as such a disk. The marks' folder is now `uncompared`, with the same limit.
A handler that does use a new path on its own disk still waits for the model's verdict.

Tests: `workers-stop-within-1-s-though-the-workstations-node-is-silent` and `signals-pass-a-stalled-node-and-arrive-once`.
