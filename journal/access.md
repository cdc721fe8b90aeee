# Tickets, root, and changing the secret

**The problem.** A review found that a job which was started with a ticket could run `vp cluster ticket` and get another week, that no ticket could be withdrawn, and that the one secret
could be changed only by ending every job. [SECURITY.md](../SECURITY.md) says what holds now. Nothing here is about speed, so the options were reasoned about and only the chosen ones built.

## Telling that a caller is inside a job

Every local client is given a ticket, so that it can turn to another machine if its node is lost. So refusing only `vp cluster ticket` would have closed nothing.

| Option | Trouble |
|---|---|
| Only the operator issues tickets | A client could no longer outlive its machine's node |
| Give jobs an extra group, which the socket reports | `id` would show it, and a group grants rights on file servers |
| Keep the ticket's expiry in a hard resource limit that Linux no longer uses | It cannot be raised, and would let a ticket inherit its parent's date. But `ulimit` shows it, and scripts copy limits |
| Look for the agent's process group | A program that escapes its tracer can leave that |
| **`no_new_privs` is set, and an ancestor is a spawner** | Chosen. A job can undo neither, since the spawner adopts orphans |

The first test alone would refuse every caller in a container, and the second alone would cost each client a walk up the tree. The daemon reads only `/proc/PID/status`: `stat` waits for a lock that a process
stalled in `exec` holds on many kernels. Whatever cannot be told counts as a job.

## Revoking

A list in each node's configuration would be missed by a node that was down. The cluster's settings travel in every view, and a node serves nobody without one. A ticket names the view in which it was issued, so no
clock is involved. The node that takes the order may be a view behind another that has just issued a ticket, so the command goes twice: the second round voids all that came before the view which the first one made.

Cutting off a client whose ticket lapses would hang up an artist's render at the end of the week, and at each change of the secret. Leaving it alone would make an open connection a ticket for ever.
So it may go on with the job that it is attached to, and with nothing else.

The list of who may run jobs is in the configuration after all. In the settings it would vanish, and the farm would be open, if etcd were ever emptied.

## The secret

Sending the new secret through the cluster would be convenient, and would send it to the thief as well. So the operator copies files, in the usual three steps, and each node's census gives a checksum so that no step
is taken too soon. The names of the mailboxes and of the watcher, and the cluster's fingerprint, were derived from the secret. They now come from a key of their own that never changes, and proves nothing.

A stolen node also has etcd's key, and with it could rewrite the record from which a job is run again. `etcd.crt` serves both as a certificate and as the list of trusted ones, so the same three steps work on it:
old and new, new and old, new. etcd reads that list only as it starts, hence the restarts.

## Root

A squash of root cannot be a defence on a machine that holds the secret, and the documents say so. It is the default only where a node takes no work. Elsewhere root is the operator, who must be able to drain and to kill.

## What reading the ledger as an attacker found

None of these was carried out; each was found by reading, and has a test of its mend.

- **Request IDs came from XXH3,** over a user's ID and a number that the client chooses. The ID of a job's hang-up is known beforehand, and that hash is not made to resist inversion, so a stranger might have spent it first. They now come from SHA-256.
- **A thousand short jobs expired everybody else's finished ones,** and with them an overnight job's status. Now the user who has most loses the oldest.
- **Nothing bounded one user's records.** A detached job with `--retry` keeps up to 128 KiB, so some 16,000 of them fill etcd, which then takes no write, not even a view. Asking the coordinators before each start would add a round trip to every job,
  and putting off one user's writes would hold up each change of view, which waits for them. So the first coordinator tells all nodes who is beyond an allowance. It looks five times a second, and only while records are being submitted.

## Floods of requests

One user held 1,500 connections to one node of 40, each with as many calls of one kind as it may have. The daemons had 3 GiB each. Ten kinds of request made no difference to a bystander, whose job and `vp jobs` together took 0.15 s at most. Two did harm:

- **`vp jobs`** lists the processes of each job that has lost its first one, and that went round the queue in which a user's `vp ps` wait. Beside such a job of 20,000 processes, a daemon died. Listings of jobs now wait in a queue of the same kind.
- **`vp trace`** makes every node send its whole record, and the bystander got no answer. It shows everybody's work too, so it is now the operator's.

With both mends the bystander took 0.17 s at most, and no daemon passed 33 MiB.
