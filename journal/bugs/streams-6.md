# streams-6: a dead reader took input that came after its death

A process that waits for a silent client may be killed. Its read stayed on its way, and the client served it when it woke, so the next reader never saw that
input.

**Found by** an independent review of version 0.2.0 (f0d7619).

Giving the bytes back would reorder them if two reads were waiting, and would lose them to the command after `vp run`. So the client serves a read only if its
node has had an answer from it in the last 200 ms, which is less than a gateway waits before it calls a client silent. Otherwise it does nothing and says "ask
again", which only a living reader does. The period doubles while no read comes in time, so that a slow link still works.

Test: the case `dead-reader-takes-no-later-input`. Cost: one more round trip for a read of the client's input, at most five times a second for each node.
