# operator-2206: vp cluster up, right after vp cluster stop, leaves no cluster

Found by an independent test of the operator's tools.

It gives 1, "already running", and the daemons then end.

**Cause.** `stop` only sends SIGTERM, and `up` cannot tell a daemon that is stopping from one that serves. To make `stop` wait would break scripts that act during a shutdown, or send a second signal.

**Fix.** `stop` leaves a note for each server that it signals, which its next start removes. `up` waits for those to end. See [operator-3302](operator-3302.md) too.

**Test.** `cluster-comes-up-right-after-it-was-stopped`.

**Cost.** None. A daemon that was sent SIGTERM by hand has no note.
