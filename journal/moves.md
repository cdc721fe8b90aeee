# Moves: the parent records the intent

**The problem.** If a node dies during a move, somebody must decide whether the process lives, within the promised 10 s, and never wrongly.

**Options.** (Reasoned. Only the third was built, and checked by the simulator and the Spin models.)

1. *The origin records the intent*, as planned. But the origin is often the node that died, and then the answer waits for a rebuild, which
   waits for every node.
2. *Nobody records it*, and after a verdict the barrier flushes all locations. This is the least code. But the barrier waits for every
   silent node, so a node that crashes 4 s after another would delay the first one's report past 10 s, and a steady trickle of failures
   would delay it for ever.
3. *The parent records it.* It is the parent that has to be told, and its child table already travels with it.

**Chosen: 3.** A child-table entry names at most two incarnations. At a verdict the parent's node looks through its tables: if both
are dead the child is lost, with no message at all; if one is, it asks the other, which has seen the same verdict and so knows for good.
A move does not need its origin's consent. What it costs: a child cannot move while its parent's node is silent.

The intent is the same message as "stopped", "continued", "changed group" and "exited": a report of the child's whole state, of which
the highest version wins. So there is one path to get right, and reports may cross and repeat.

**Ask first, then freeze.** The plan froze the process and then asked. With a silent destination, the process would miss a Ctrl-C for as
long as the timeout, and any timeout short enough would fail moves under load. Now the process runs until the destination and the parent
have both answered, and is frozen only for the image's round trip. A move first gave up on a node that had missed its heartbeats, but [load alone could cause that](faults-found.md), so it now waits until the node speaks or has its verdict.

**Placement has no handshake.** A newborn has nothing to lose and its parent is on the same node, so it leaves in one message with its
siblings. If the destination is dead, it is reported killed by node failure.

**A process may move in the middle of a call.** We first meant to pin it until the call returned. Two processes that each move the other then
wait for ever. Making the call again at the destination is wrong too: the first `kill` may have killed its target, and the second would say
"no such process". So the call stays where it began and the result follows the caller.
