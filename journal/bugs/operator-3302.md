# operator-3302: `vp cluster up` starts nothing, not even dead etcd members, while a node is stopping

Found by an independent test of the mend of [operator-2206](operator-2206.md), which brought it.

With two members dead, a stopping node held `up` for about 30 s. A paused one holds it until its timeout, and it gives 75 with etcd still down.

**Cause.** `cluster_up` (src/cli/cluster/lifecycle.cc:273) waits for the stop before it starts anything, though the node needs etcd to drain.

**Fix.** `up` starts what has crashed before it waits for what is stopping.

**Test.** `cluster-up-starts-etcd-while-a-node-is-stopping`.
