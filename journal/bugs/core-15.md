# core-15: a client that had reconnected showed a death after 25 s

After a death, such a client's output was held until the view had settled, since any node might still have last words of the dead that must come first. While one node after another failed, no view settled.

**Found by** an independent review of version 0.2.0 (f0d7619).

The gateway now asks each member of the view that brought the death to say when it has given its last words. Output from that view goes on once each has said so or has died, which takes one more verdict at most.

The case is `reconnected-client-hears-of-a-death-amid-other-failures`. Two tests in `tests/streams` held output back only by keeping the view from settling, and now also keep one member's answer back. It costs two messages a node, for each view with a death, from each node that has such a client.

That case also met [core-460](core-460.md) by chance. `client-whose-second-node-lives-hears-of-a-death-amid-other-failures` cannot.
