# promises-10: `vp attach` repeated lines that the old client had printed

No byte of a job's output may be repeated (P99). The promise check saw lines go to both the old client and the new, and excused that whatever the cause.
In seed 530102 it happened at 7 of 90 attachments, of which 3 had no fault near them. The check now excuses it only if the old client was cut off, or its node may have died, since nobody can then tell what it printed.

**Found by** [the promise check](../promise-runs.md).

There were two causes. The old client was turned out at once, so its answers to what it had just been sent were not read, and the nodes sent that again to the new one.
And output that goes with a status or a move is on two nodes, which both send it. A client drops the second copy, but the new client did not know what the old one had had.

The old client's gateway now sends it nothing more, and waits up to 2 s for its answers. Nothing else that it sends is served meanwhile. The gateway then tells the new client's gateway the last call of each node's that was taken.
That one holds the job's requests until then, for 3 s at most, and gives the new client those calls first, without their output.

The cases are `attach-repeats-no-line` and `attach-repeats-no-line-of-a-child-that-has-ended`. A gateway now decodes each request, which copies the output once more. Nodes have two new messages.
After `vp attach`, output can pause for 3 s if the old client or its node is silent.
What was sent to an old client that is stopped or cut off, and not answered, still goes to the new one too. Nobody can tell whether the old one will ever print it, and to hold it back could lose it.
