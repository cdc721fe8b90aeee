# clients-6106: a far frame with a retry cannot take a record lock

Found by an independent test of the clients. **Open.**

A `need --retry` that runs away from its script gets `ENOLCK` for a record lock on a file opened with `9>lock`, if the script's node has no room for it. So does any far need with `9<>lock` or `exec 9>lock`.

**Cause.** The `need` that stays beside the script holds the file too, so `SoleHolders::home_if_ready` (`src/streams/home/sole_holders.cc`) keeps it there. `StandIn::act(VisitHome)` (`src/native/host/calls.cc:198`) summons a file only from a draining node, and not when the move to it is refused.

**Test.** `far-frame-with-a-retry-can-take-a-record-lock`.
