# faults-4: a living client's job was hung up if its connection broke while etcd stalled

A client whose connection is reset attaches again at once, through another node. A second later the old node read the ledger, which gives only what is stored. If etcd was stalled,
that still named the old attachment, and the job was hung up.

The old node now first submits its own attachment again. That adds nothing, but is confirmed only once all that the coordinators have heard of the job is stored.

The case is `job-survives-a-reset-while-etcd-stalls`. A hang-up waits for etcd if the job has news that is not stored.

That was not enough when the coordinators themselves stalled or changed. The client's new node must read the record before it can attach, and the old node's look was answered at the same moment.
The old node now looks twice within its second, and if a look ends late it waits 2 s and looks again, up to four times in all. The cases are `job-survives-a-reset-while-the-coordinators-stall`
and `job-survives-a-reset-while-the-coordinators-change`. On a cluster whose ledger is slow, the hang-up of a client that has exited comes up to 6 s later.

**Still open.** A client that is stopped when its connection is reset cannot come back within the second, and its node cannot tell that from its exit, so its job is hung up.

The case for that is `stopped-client-keeps-its-job-when-its-connection-is-reset`. A client that is killed with input unread resets its connection too, and must count as
vanished at once. Telling the two apart needs a witness on the client's machine, and we have not built one.

A user sees: a job is hung up if its client, on a machine with no node, is stopped when a firewall resets its connection.
