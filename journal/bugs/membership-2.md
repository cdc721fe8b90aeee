# membership-2: any user could fill etcd, or the daemons' memory, with `vpnotice`

Each notice whose text sorted lower than one on the record displaced it, and had the record written again with its plan of up to 128 KiB. A loop of them filled etcd's quota.
Each was also submitted, and remembered until stored, with no limit.

**Found by** an independent review of version 0.2.0 (f0d7619).

A full set of notices now takes a new one only in place of a less grave one: one that forbids success displaces one that does not, and that of node failure displaces any.
So texts can change a record only a few dozen times. The coordinators apply that rule to what they are sent, and each node applies it to what a job's processes ask for, so it
has no more than that many submissions waiting for a job. Stored copies still merge in any order. As a result the notice of node failure can no longer be displaced.

The cases are `one-users-notices-do-not-fill-etcd` and `one-users-notices-do-not-fill-the-daemons-memory`, and `tests/ledger` has `AFullSetOfNoticesIsNotWrittenAgainExceptForAGraverOne`.

A job with more than 16 notices now keeps its first ones. Those waiting to be stored are bounded for each job and node, but are not charged to the user.
Nothing clears etcd's alarm if its quota is reached in some other way.
