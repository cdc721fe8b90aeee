# promises-5: `vp attach` was turned away

A `vp attach` that met the old client's reconnection was refused with "another client has attached to the job", and the old client kept the job. The check of the promises met this once.

**Found by** [the promise check](../promise-runs.md).

Both read the same record, and gave their attachments the same sequence number, so the higher node won. If both came to one node, the old client turned the new one out there, and the ledger could then turn out the old one too.

A new client's attachment now raises the number by 256, and a reconnection by 1. A node also takes its own latest attachment into account, though the ledger may not have stored that yet.

Two new clients could tie as well, if etcd stalled before the first one's attachment was stored, and the later then lost. The coordinators now give a client that attaches the latest attachment that they have heard of.

`TwoClientsAtOnce` in `tests/client` stages all three. It has no cost.
