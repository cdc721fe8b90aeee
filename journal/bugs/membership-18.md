# membership-18: no death is reported while etcd has no majority

**How it shows.** A node crashes while two members of etcd are stalled. Its processes are reported dead only when etcd is back. The case is `death-is-reported-in-10-s-while-etcd-has-no-majority`.

**Found by** an independent review of version 0.2.0 (f0d7619), which staged what was already on record as a limit.

**Cause.** A verdict is a view, and a view is a commit in etcd.

**What was tried,** in `models/lease.pml` and not in the daemon.

1. The coordinators report the death as soon as their votes carry (`VERDICT_WITHOUT_STORE`). Spin finds a node with a lease after its death: the next view voids the votes.
2. Votes bind for the whole incarnation (`BINDING_VOTES`). That is safe while no coordinator restarts (68,676 states). With one restart Spin finds the error again, since a coordinator has no disk and forgets its vote.
   A restarted coordinator would have to hear from both others before it granted, so the farm would stay frozen if one of them were lost, which today it survives.

Binding votes would also kill every node that was silent for 4 s during a stall of etcd, and a stall of etcd is promised to kill nobody. And the report alone is not enough: which processes a dead node held
is settled by a view, whose barrier waits for the coordinators to load the store.

**Still open.** A death that is reported must stay a fact whoever restarts afterwards, so it must first be on a majority of some disks. Only etcd has any (K50).
A fix needs views that the coordinators agree on without etcd, and so a second consensus with disks of its own, which would in turn have to survive old and empty disks.

Making the node end itself does not help. If an incarnation gave up once it had lacked a lease for some seconds, its death could be reported by the clock alone. But a node cannot tell
that from a stall of the whole cluster, which is promised to kill nobody. With the default layout the two members of etcd that are lost are on coordinators' machines, so only a stall of etcd's own processes or disks meets this.

A user sees: while etcd has no majority, the processes of a node that crashes are not reported dead until etcd is back.

**Now a stated limit,** which is no fix. A verdict needs etcd's majority. The report is only late. The case `death-is-reported-once-etcd-has-a-majority-again` asserts what is promised, in place of `death-is-reported-in-10-s-while-etcd-has-no-majority`.

**Open.** While etcd has no majority, a crashed node's processes are not reported dead.
The case `death-is-reported-in-10-s-while-etcd-has-no-majority` asks for the right result, and is expected to fail.

**An independent reading of the argument.** It holds in general. The case stalls only etcd, so a second consensus among the coordinators would pass it, and would move the fault.
