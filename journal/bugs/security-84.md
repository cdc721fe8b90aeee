# security-84: an exception while serving one client or agent would have ended the daemon

This was found by reading (K36). No request is known to throw. Only the slices of managed shells caught exceptions.

**Found by** [reading, in an independent review of version 0.2.0 and a later attack](../readings/attack.md).

Now one that is thrown while a client's request is handled ends that connection, and one that is thrown while an agent's message is handled dismisses that agent. Both are told why.

**Tests.** `SessionTest.ARequestThatThrowsEndsOnlyItsConnection` and `Liar.IsDismissedIfServingItThrows`.

Timers and messages between nodes have no such guard, and a broken invariant still ends the daemon. They belong to no one user, and to go on from half of such a step could give a wrong answer, whereas a node's death is reported truly.
