# promises-21: after a change of the secret, Ctrl-C and Ctrl-Z no longer reach a workstation's shell

SECURITY.md says that a change of the secret harms no job (P59), and that a client whose ticket has lapsed can see its own job to the end.
In seed 610111 of the promise check, a `vp shell` connected just before the new ticket was fetched. From the third step on each Ctrl-Z gave "cannot signal the job: the ticket is older than the cluster's secret", and the pipeline ran on (P98).

`keeps_to_own_job` lets such a client signal only its whole job, but `SignalRelay` sends a shell's keys to the foreground group. The client reads its ticket again only when it reconnects, so the new one on disk does not help.
By reading, a ticket that expires does the same. A fix must allow the groups of the client's own job, and no others.

**Still open.** The case `ctrl-c-works-in-a-workstations-shell-after-the-secret-has-changed` fails on 3d95463 and on 513b4df, and its control passes.

A user sees: in a `vp shell` that was opened from a workstation before the secret was changed, Ctrl-C and Ctrl-Z give a complaint about the ticket, and the command runs on.
