# membership-910: the matcher lost its seat when etcd's leader was found beside it

No licence was granted for as long as a firewall stopped a busy machine's TCP, though the matcher was well.

**Found by** `licence-is-granted-beside-a-busy-machine-without-tcp`, which failed in 5 runs of 6.

**Cause.** The coordinator beside etcd's leader becomes the first, and the last one is the matcher. So a change that is made only for speed could seat a new matcher,
which [grants no counted thing](membership-7.md) until every node has told it what it holds.

**Fix.** That change of order no longer moves the seat. To put the change off until all nodes are well would leave a gap, since a firewall is not noticed at once.
The unit test is `LossyLinks.TheSteadySeatStaysWhenTheStoresLeaderMoves`.

**Cost.** One coordinator may now both write the jobs' records and match. That was not timed.
