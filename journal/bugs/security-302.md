# security-302: a ticket cannot be revoked after etcd has been put back

A ticket has the number of the view in which it was issued, and a revocation voids those up to the present view. A restore takes that number back, so later tickets are from the future.

**Found by** an independent test of the operator's tools.

**Still open.** `revoke-voids-a-ticket-after-etcd-was-put-back-from-copies` shows it. To refuse tickets from future views is not enough, since the numbers catch up.
A revocation would have to name a time as well, which makes it depend on wall clocks, and takes room in the cluster's 500 bytes of settings. That has not been tried.

A user sees: after all of etcd has been put back from copies, `vp cluster revoke` gives 0 but does not void the tickets that were fetched since the copies were made; a change of the secret does.
