# known-33: a drain misses its deadline while it waits for clients

`vp drain --deadline` could return many seconds late, since it waited for the node's clients to go elsewhere.

**Found by** [the promise check](../promise-runs.md), in which a deadline of 3 s took from 5 to 23 s (P177).

**Cause.** `JobService::unfinished_duty` waits for the clients whatever the deadline. The case brings that about with a distant workstation. A client that is merely stopped did not delay a drain, and why the promise check's clients were slow has not been traced.

**Fix.** From the moment of the deadline's SIGKILL the drain waits for no client. If the node is then stopped, one that is still there goes on as after a node's failure.

**Test.** `drain-keeps-its-deadline-though-a-client-is-far-away`.

**Cost.** If a client exits in that last second and the node is stopped at once, its job is hung up by the coordinators, which takes up to `client_timeout`.
