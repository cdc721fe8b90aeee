# faults-4: a living client's job was hung up if its connection broke while etcd stalled

A client whose connection is reset attaches again at once, through another node. A second later the old node read the ledger, which gives only what is stored. If etcd was stalled,
that still named the old attachment, and the job was hung up.

**Found by** the promise check, in an independent review of version 0.2.0 (f0d7619).

The old node now first submits its own attachment again. That adds nothing, but is confirmed only once all that the coordinators have heard of the job is stored.

The case is `job-survives-a-reset-while-etcd-stalls`. A hang-up waits for etcd if the job has news that is not stored.

That was not enough when the coordinators themselves stalled or changed. The client's new node must read the record before it can attach, and the old node's look was answered at the same moment.
The old node now looks twice within its second, and if a look ends late it waits 2 s and looks again, up to four times in all. The cases are `job-survives-a-reset-while-the-coordinators-stall`
and `job-survives-a-reset-while-the-coordinators-change`. On a cluster whose ledger is slow, the hang-up of a client that has exited comes up to 6 s later.

A client that was stopped when its connection was reset could not come back at all. Its node cannot tell that from an exit, since a client that is killed with input unread resets its connection too.
Such a client now has a witness on its machine: the child process `vp-standby`, which is not stopped with it and which the kernel kills when it ends. That keeps a connection of its own to the client's node,
and replaces it at once if it is reset. The node hangs the job up only a second after the last such connection has gone, and a drain does not wait for that.

The cases are `stopped-client-keeps-its-job-when-its-connection-is-reset` and `stopped-client-keeps-its-job-through-resets-until-it-is-killed`.
A client on a machine with no node now costs a process and three connections, two of them to its own node. If the witness is stopped as well, as when a whole cgroup is frozen, a reset still looks like an exit.
