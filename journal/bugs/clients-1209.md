# clients-1209: `vp wait` gave two statuses for one job

For a foreground `--retry` job whose node failed it gave 137, and when asked again 0.

**Found by** an independent test of the clients.

**Cause.** It waited for a successor only if the cluster owed one, and not if the client did.

**Fix.** It waits for either. A client that will not run its job again calls that off. One that has vanished between two attempts says nothing, so it is given `client_timeout`, or a day if it was stopped.

**Test.** `wait-gives-one-status-for-a-foreground-job-that-is-run-again`.
