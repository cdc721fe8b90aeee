# known-33: a drain misses its deadline while it waits for clients

**Open.** `vp drain --deadline` can return many seconds late, since it waits for the node's clients to go elsewhere.
The case `drain-keeps-its-deadline-though-a-client-is-far-away` asks for the right result, and is expected to fail.

**Found by** [the promise check](../promise-runs.md), in which a deadline of 3 s took from 5 to 23 s (P177).

**Cause.** `JobService::unfinished_duty` waits for the clients whatever the deadline. The case brings that about with a distant workstation. A client that is merely stopped did not delay a drain, and why the promise check's clients were slow has not been traced.
