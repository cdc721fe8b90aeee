# operator-2800: etcd's guards of 0.3.0 and of later builds do not understand each other

Found by an independent test of the mends to the guard.

If the etcd machines all reboot while only some have the new package, the store stays down until the rest have it.

**Cause.** The roll call tells more since [operator-1100](operator-1100.md) and [operator-2300](operator-2300.md). An old answer lacks what keeps an abandoned history from winning, so it cannot be trusted.

It is a change of protocol, like that of the nodes, and the changelog has the step. No test shows it, since it needs both builds.
