# A restore begins a new cluster

**The problem.** [`vp cluster restore`](restoring-etcd.md) gave etcd a new identity, but the farm's own records did not know that they had gone back. An independent test found four harms in an hour, all silent:
a returning worker wrote its old settings over the live ones, finished jobs ran again over later pictures, receipts were not found, and a redo rendered nothing. Revoked tickets came back too.
Each was a counter or a name inside etcd that something outside it still held.

**The rule.** The charter notes etcd's cluster ID. A daemon that reads it from a store with another ID rewrites it once: a new name, a view number that is 500,000 to 1,000,000 higher, and a setting `restored` with that number.
Everything else follows from that number, since every write was already fenced by the view's.

| Outside etcd, or in flight | Named by | Now |
|---|---|---|
| A daemon from before | The cluster's name, and its view | Its datagrams are ignored and its writes fail. It reads the new name, ends its processes and starts again |
| Tickets | Their user's latest revocation | `restored` is one for all users |
| Reruns, and jobs that are queued | Nothing | A record has the view in which it was last asked for. The gate refuses an earlier one |
| Receipts of a redo | The count of redos | Also the view of each |
| Claims on receipts | The attempt's number | The job's ID, whose serial is random |
| The history's files | The view in which a scribe began | Higher than before. A job's `.end` is not replaced from a backup's record, and gives it its status |
| Kept frames' notes | The attempt's number | Unchanged. A note of a later attempt is passed over, so the frame starts afresh |
| The model's log | The attempt's number | Unchanged. Only `vp resume` follows a restore, and that begins the log anew |

## How a daemon knows

| Option | Verdict |
|---|---|
| A view lower than its own | The old way. Only a daemon from before can see that, and only until the restored farm has passed it. It stays, for folders that are put back from copies, but now keeps the store's settings and not the daemon's |
| The restore writes a mark into the snapshot | It needs a scratch etcd on each machine, since the database is etcd's own, and must give three equal results. It misses an etcd of the operator's own. Not built. It is the only way to know a snapshot of 0.4.0: [operator-9409](bugs/operator-9409.md) |
| The member's guard writes a mark once etcd is up | It races with the daemons |
| **etcd's cluster ID, which every answer carries** | Chosen. It costs no call. Replacing a member keeps it, and every restore changes it |

## How far to leap

A fixed leap gives the same numbers when one backup is restored twice, and so the same names to two different redos. A number from the clock cannot be simulated, and would rest on clocks being right.
So the leap is random. A view's number has 32 bits, which is room for over 4,000 restores. The second restore of a backup may get lower numbers than the first, which the history already allowed for.

## Jobs

To hold the unfinished ones until an operator lets them go would have needed a new command, and one answer for all. To run those whose `.end` is missing is unsafe: a job with no needs has none, and neither has one that was killed in the outage's last second.
So none begins, and the history only improves the status. It is read after the job's processes are known to be gone, and in a process of its own, so a file server that is down holds up those jobs and nothing else.
