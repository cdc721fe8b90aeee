# core-301: a client whose ticket had lapsed lost its job with its node

After `vp cluster revoke`, a drain and restart of its node cost a running `vp run` its job, even on a machine of the farm, where it had never had a ticket's file.

**Found by** an independent test of the operator's tools.

The ticket that its own node had given it was void too, and was renewed only each hour. A node now renews its clients' tickets when a view has a new revocation. The case is `connected-client-sees-its-job-through-a-drain-after-a-revocation`.

**Still open.** A workstation has nobody to renew its ticket, and every node refuses a lapsed one at the greeting: `workstation-sees-its-job-through-a-drain-after-a-revocation`. By reading, a ticket that expires fares the same.
So does one from a node whose clock is over a week behind: `client-outlives-a-node-whose-clock-is-behind`. To admit a lapsed ticket for its own job would admit a thief too, since the client's token is on the job's record, which can be listed.
The client would need a second ticket that is good for that job alone, which has not been tried.

A user sees: if a workstation's ticket expires or is revoked under a running `vp run`, or its node's clock is over a week behind, the client cannot turn to another node, and the job is hung up when that node stops.
