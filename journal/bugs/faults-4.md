# faults-4: a living client's job was hung up if its connection broke while etcd stalled

A client whose connection is reset attaches again at once, through another node. A second later the old node read the ledger, which gives only what is stored. If etcd was stalled,
that still named the old attachment, and the job was hung up.

The old node now first submits its own attachment again. That adds nothing, but is confirmed only once all that the coordinators have heard of the job is stored.

The case is `job-survives-a-reset-while-etcd-stalls`. A hang-up waits for etcd if the job has news that is not stored.

**Still open.** A client that is stopped when its connection is reset cannot come back within the second, and its node cannot tell that from its exit, so its job is hung up.
