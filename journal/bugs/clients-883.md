# clients-883: `vp events` ended at a change of the secret, if its own node had once crashed

**Found by** the promise check.

**Cause.** It had gone to another machine's node by its ticket. Only a node of the client's own machine renews a ticket.

**Mended.** When a repeatable call is refused, the client tries its ticket on a new connection. If that fails too, it goes to a node of its own machine, and repeats its calls there.
Going home as soon as the node was back would have moved every `vp run` once more, and cost `vp events` another gap.

Test: `watchers-outlive-a-restart-and-a-change-of-the-secret`.
