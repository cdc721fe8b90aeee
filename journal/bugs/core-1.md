# core-1: jobs that ended during a stall of etcd lost their status (also membership-1)

On a farm whose ledger held its 1,000 finished jobs, jobs that exited 0 while etcd stalled or held an election stayed "running", and at the next
view became "killed by node failure". With no fault at all, a script that submitted sixty jobs and waited for each was told "no such job" for half of them.

**Found by** an independent review of version 0.2.0 (f0d7619).

A record began to expire when its end was only heard, so it could be dropped before it was stored, and the next load brought back its unfinished form.
And a record had no least age, so a user's share of the 1,000 could be 25.

A record now expires only when the store has all of it and no rerun is owed. Whoever was waiting has been answered by then. The limit of 1,000
applies only to jobs that are ten minutes old and whose client had their status. Jobs that ended detached, or with a stopped client, have a limit of 50,000.
So that the table stays bounded, a user keeps at most 10,000 records, or 16 MiB, of each kind.

The cases are `job-status-survives-a-stall-of-etcd-on-a-busy-farm`, `statuses-outlast-a-few-seconds-on-a-busy-farm`, `jobs-that-end-while-etcd-stalls-keep-their-status`,
`jobs-that-end-as-etcds-leader-fails-are-not-put-down-to-node-failure` and `runs-that-end-during-an-etcd-election-get-their-status`. In `tests/ledger` there are
`AnEndThatTheStoreLacksDoesNotExpire` and `FreshAndDetachedJobsAreKeptBeyondTheUsualNumberButNotWithoutBound`.

A farm that runs many jobs keeps more records. They cost memory, lengthen `vp jobs`, and are loaded by each coordinator before a view settles, a hundred at a time. We have not measured that.
