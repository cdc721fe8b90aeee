# core-18: a refused group kill, repeated under its request ID, returned 0 with no delivery

A group's presence on a node is marked with a call even if a member's queue was full, so that the others do not get it twice. Only the tracker remembered the refusal.
Once it had restarted, a repeat found the mark and reported success.

**Found by** an independent review of version 0.2.0 (f0d7619).

The mark now records the refusal, and carries it through moves and merges. A repeat gives the same answer as the first attempt.
The case is `repeated-kill-that-was-refused-is-not-success`. A mark is a byte longer on the wire.
