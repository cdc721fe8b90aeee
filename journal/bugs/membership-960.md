# membership-960: two coordinators on one host named themselves first in turn

A farm of 1,000 nodes [made a new view every 3 s](../scattered-farm.md#three-runs-of-each) with the same members.

**Found by** the times in one node's log. The gaps were 3.1 and 2.6 s in turn. That is the 2 s between looks for etcd's leader, and the time for which the third or the second coordinator gives way to those before it.

**Cause.** A node is beside a member of etcd if the member's URL has its machine's name or its address. But a coordinator stopped looking only if the first one had the same machine name.
In that benchmark each node has a name of its own, so two on the leader's host could each find that it should be first. The cut had only changed the seats.

**Fix.** Both places use the same names (`src/membership/host_names.h`). In `tests/membership/random_faults_test.cc`, such a farm made 12 views in 30 s, and now makes none.
