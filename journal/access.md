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

## An ordinary account against subreapers, ties and moves

Somebody who had written none of it read the newest code as an attacker, and tried what he suspected on a rig of three machines, as an ordinary user. A second user ran `vp run -c true` each second.
Each daemon was held to 3 GiB. No way to root, or to another user's job, was found. Six ways to harm a node were carried out. A seventh was found by reading, and is shown in the simulator.

| Attack | What happened | Mend |
|---|---|---|
| A parent of 3,000 turns `PR_SET_CHILD_SUBREAPER` on and off in a loop | Each turn sent a message to every child, and nothing awaited them. The daemon ran out of memory in under 4 s | Descendants are told once, and children born later inherit the name whether or not the duty is on |
| 1,000 children of a stopped shell keep stopping and continuing | SIGCHLD ignored the limits on a queue of signals. The daemon grew by 10 MiB a second | When the queue is full, a SIGCHLD that comes with no zombie merges with one that is in it. Merging all of them broke the simulator's promise of one for each exit |
| `/bin/true` with 131,072 arguments, in a folder 1,024 deep | The folder was taken apart for each argument. The node was declared dead | Paths are strings, and one is built only if it is kept |
| A missing command, with `/tmp` 262,144 times in `PATH` and seven deep files open | The open files were looked at for each folder. The node was declared dead | Only the first local folder counts, since all lead to one machine |
| `vp ps`, beside 200 waiting needs with a megabyte of arguments each | A listing looked at all their arguments in one turn. The bystander got no answer in 5 s | A listing looks only at shells with under 2 KiB of paths, and shows what was last noted of the others |
| `vp migrate` of 150 such needs | The same look, as each was frozen, with the same result | A costly shell is frozen in a slice of its own. The bystander then took 0.52 s at most |
| A silent client comes back while a frozen process's ties are being released | Its stalled call is in flight again when it is saved, which breaks an invariant | The process is asked again whether it is frozen, and the move is put off if not |

Telling descendants only once does not bound a line of nested subreapers, each of which tells all below it. So a process knows of eight at most. A line of 300 above 3,000 children then took a daemon to 218 MiB for a second or two.

Four of these have one cause: work whose size a script chooses was done outside its fuel, or outside its slice. The fuzzers miss that, since their inputs are short and the cost is a product of two long things.

**What held.** About 1,800 jobs of a program that calls `fork`, `CLONE_PARENT`, `prctl`, `setsid`, `setpgid`, pidfds, signals and `exec` at random, half of them also with pipes, socket pairs, locks, `pread`, `splice` and a client that is stopped,
broke no invariant under 40,000 moves. Three writers on 1,500 unread pipes cost a daemon under 5 MiB. Sixty programs that kept executing with 1.8 MB of local paths delayed the bystander by under 0.2 s.
An agent's messages, the calls on distant files and the script that a client sends were only read: no forged message was sent beyond those of `tests/agent/liar_test.cc` and the client fuzzer.

**What is left.** One command with megabytes of deep local paths still makes a slice of some tenths of a second. A client may send a script of up to 8 MiB, which nobody is charged for until its job's first slice.
