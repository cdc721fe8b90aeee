# operator-2206: vp cluster up, right after vp cluster stop, leaves no cluster

Found by an independent test of the operator's tools. **Open.**

It gives 1, "already running", and the daemons then end.

**Cause.** `stop` only sends SIGTERM, and `up` cannot tell a daemon that is stopping from one that serves. To make `stop` wait would break scripts that act during a shutdown, or send a second signal.

**Test.** `cluster-comes-up-right-after-it-was-stopped`.
