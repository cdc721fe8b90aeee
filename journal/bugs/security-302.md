# security-302: a ticket cannot be revoked after etcd has been put back

A ticket has the number of the view in which it was issued, and a revocation voids those up to the present view. A restore takes that number back, so later tickets are from the future.

**Found by** an independent test of the operator's tools.

**Fix.** Each revocation has a random stamp, which the user's later tickets bear in place of the view's number. Once a user has had a revocation, only a ticket with the latest stamp is good. That needs no clock.

**Test.** `revoke-voids-a-ticket-after-etcd-was-put-back-from-copies`.

**Cost.** The request `revoke` and each user's setting have the stamp too, and the command always makes two views. A user who had a revocation before an upgrade from 0.2.0 must fetch a new ticket.
A revocation that was made after the copies goes back with them, as before, and must be made again.
