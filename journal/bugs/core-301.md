# core-301: a client whose ticket had lapsed lost its job with its node

After `vp cluster revoke`, a drain and restart of its node cost a running `vp run` its job, even on a machine of the farm, where it had never had a ticket's file.

**Found by** an independent test of the operator's tools.

The ticket that its own node had given it was void too, and was renewed only each hour. A node now renews its clients' tickets when a view has a new revocation. The case is `connected-client-sees-its-job-through-a-drain-after-a-revocation`.

A workstation has nobody to renew its ticket, and every node refused a lapsed one at the greeting. So it was for a ticket from a node whose clock is over a week behind.
To admit a lapsed ticket for its own job would admit a thief too, since the client's token is on the job's record, which can be listed.

**Fix.** The node that gives a client a job also gives it a second ticket, which names that job and that client, and never lapses. The client keeps it in memory, and uses it once a search has found only nodes that refuse the first.
With it, a client can resume the job while the job's record names it, and then do what a connected client with a lapsed ticket could do already.

**Tests.** `workstation-sees-its-job-through-a-drain-after-a-revocation` and `client-outlives-a-node-whose-clock-is-behind`; `AJobsTicketResumesOnlyThatJobForThatClient` and `AJobsTicketProvesOnlyWhatItNames` for its limits.

**Cost.** The greeting has a third form, and a node sends one more frame as a client on a farm of several machines gets its job. Whoever once had a job can connect and list the nodes until the secret is changed.
An independent attack showed that a thief could so take all of the user's connections to a node. Those made with such tickets may now take only a quarter of them. That limit has no test of its own.
