# checks-2: a client gave up after 9.7 s and not 12

`vp migrate` lost its node while the others stalled for 10 s, and said `unknown` although the cluster was back in time. The short
campaign of faults failed on that about once in thirty runs.

**Found by** an independent review of version 0.2.0 (f0d7619).

There were two causes. Each search for a node was counted as its own time plus a tick, though the tick had run out during the search.
And the 12 s ran from the loss of the node, after which every waiting call failed, however young it was.

The client now counts the time that really passed, bounded for each search so that time spent stopped does not count. Each call
has its own count. A move that was never sent to any node fails as `retry`.

The cases are `client-looks-for-another-node-for-twelve-seconds` and `move-that-no-node-was-asked-for-may-be-retried`.
A command that finds no cluster now gives up after 12 to 13 s.
