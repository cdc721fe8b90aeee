# Machines that come and go

## The problem

A trial of the product as a studio would use it found that a machine could not be removed, and that nothing could be rented by the hour.
Node numbers were picked by hand. A dead machine stayed `down` for ever, and two of the guide's alerts fired for it. A new machine with a closed one's number was closed too.
`need -t cloud` gave 1 until such a node had joined once, and no metric gave the demand. An artist could not drain the machine on her own desk.
Slurm has `slurmd -Z`, OpenCue deletes down hosts and edits tags live, and Deadline Cloud publishes a recommended size of fleet.

## Who chooses a number

A daemon needs its number before it opens anything: its mailbox, its sockets and its cgroup are named by it.

| Option | Why not, or why |
|---|---|
| The coordinator gives one in its invitation | Every datagram names its sender's node, and the whole daemon would have to be built after membership. A farm whose coordinators are all down could not restart |
| Read the charter, pick a free one, and start again on losing | Safe, but 100 machines that boot together pick alike, and two daemons of one host would share a mailbox meanwhile |
| One counter in etcd | Each round has one winner, so n joiners make about n² / 2 commits |
| **A key for each number, taken by compare-and-swap** | A loser picks among four times as many, so a crowd needs a few rounds |

A claim has no lease and no clock. It names the view in which it was made, and is void once the charter has changed that node's record, as an admission does. One that was never used is taken over only when no number is left.
Safety is left where it was: a coordinator admits nobody under a living node's number.

Numbers from the top down would need no `lowest_node`, but users would meet node 4080 on a farm of five. The least recently used number would delay the reuse of PIDs, but every node would then carry 4,080 records.

A wrong first guess was to leave the fence and the kept frames' folder named by number. A machine that is forgotten while it is fenced comes back under another, and would have left its old table shut, or opened the way for a frozen frame's writes.
So with `"auto"` those are named by the file's `address` or `port`.

## Forgetting leaves a record

The changes since any view are the records changed since then, and former terms name their coordinators by record. To drop one would need a history of removals.
So the record stays, with no machine. It costs nothing for long, since the lowest free number is taken first.

PIDs needed no new rule. A node keeps nothing on disk, so a new machine under an old number is an incarnation like any other, and rebuilds its table from the other nodes' claims before it gives out a PID.
The scenario `forgotten-origin` holds that for a process, a zombie, a group, a session and a listed job, with ten PIDs to a node.

## What is queued goes on waiting

A queued need used to fail when any node joined and no record suited it any more. That is meant for a node that comes back with less. After a forgetting, the next joiner would have failed the whole queue.
To count forgotten records was not enough, since the joiner may take that very number. So each edit leaves a mark in the view, and a node that sees a new mark excepts what it has queued that no node could meet. The same holds for a removed tag, so that `vp tag a -gpu; vp tag b +gpu` costs nothing.

One gap is left, and it is loud. A need that moves to another node's queue, or begins a retry, after the last record that suited it has been given to a different machine, gives 1. `vp tag --expect` closes it.

## Leaving when idle

SIGTERM's drain has a deadline, and ends what cannot move. A need may be granted just as the node decides to leave, so the idle node first drains with no deadline, and stops only once it is empty.

## The owner

Only the node knows its owner, so an order from a user who is no operator now travels to the node, which decides. Whether an operator has closed it is kept beside the drain itself: in memory, or in the stored reason, which begins "its owner says:" if it is the owner's.

## The demand

`vproc_cores_queued` counts every queued need, also one that waits for a licence or under its job's limit. To leave those out would suit an autoscaler better, but the figure would then disagree with `vproc_job_needs_queued`, and hang on the matcher's guess at why a need waits.

## Under a shot

`make faults-autoscale`, twice, with all 103 machines of the rig on three cores of a busy host, and `leave_after_idle = 5`:

| Wave | Until all 100 work | Until the ten reclaimed are replaced | Until all are given back |
|---|---|---|---|
| 1 | 19 and 14 s | 14 and 14 s | 13 and 12 s |
| 2 | 12 and 15 s | 14 and 14 s | 12 and 12 s |
| 3 | 13 and 11 s | 13 and 13 s | 13 and 13 s |

Each time all 600 frames were rendered, on 330 machines. The frames are stand-ins, and the times include making each machine's namespaces.

## `vp cluster up` returned too early

It waited until the node welcomed a client. A node does that up to 2 s after joining, whether or not it has seen its folders, and one whose `scratch` came late starts again to mount `/tmp`.
Now the node says whether it is still getting ready: a folder has yet to answer, or all are there and no mount has been tried since. `up` waits for that, for 10 s at most, since a file server may be stalled.
