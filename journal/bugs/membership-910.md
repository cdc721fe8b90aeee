# membership-910: the matcher lost its seat when etcd's leader was found beside it

No licence was granted for as long as a firewall stopped a busy machine's TCP, though the matcher was well.

**Found by** `licence-is-granted-beside-a-busy-machine-without-tcp`, which failed in 5 runs of 6.

**Cause.** The coordinator beside etcd's leader becomes the first, and the last one is the matcher. So a change that is made only for speed could seat a new matcher,
which [grants no counted thing](membership-7.md) until every node has told it what it holds.

**Fix.** A new farm looks for etcd's leader at once, and not after 2 s of calm. The coordinator that finds it does not wait its turn to say so: that second's wait still failed 4 runs of 12. A later change of order waits while any node is suspected or has no data path.
If the leader moves just before a firewall is noticed, licences still wait, as they do for any new matcher.

`models/naming.pml` shows that namings with no wait still come to rest, on the right coordinator, and `tests/membership/random_faults_test.cc` moves the store's leader under random faults.

**Rejected: to leave the matcher where it is.** That put it beside etcd's leader on a third of all farms. When that machine lost packets, the view that relieves it had to wait for etcd's election.
In `lossy-coordinator-gives-up-its-seat` the healthy machines were then 69 to 81% busy at first, in 4 runs of 16.
