# promises-21: after a change of the secret, Ctrl-C and Ctrl-Z no longer reach a workstation's shell

SECURITY.md says that a change of the secret harms no job (P59), and that a client whose ticket has lapsed can see its own job to the end.
In seed 610111 of the promise check, a `vp shell` connected just before the new ticket was fetched. From the third step on each Ctrl-Z gave "cannot signal the job: the ticket is older than the cluster's secret", and the pipeline ran on (P98).

**Found by** [the promise check](../promise-runs.md).

`keeps_to_own_job` lets such a client signal only its whole job, but `SignalRelay` sends a shell's keys to the foreground group. The client reads its ticket again only when it reconnects, so the new one on disk does not help.
By reading, a ticket that expires does the same.

Now such a client may signal a group. Its node first lists the group, accepting gaps, and refuses unless the members are of the client's own job. It may also probe its job's first process, and tell of its terminal's state.

The tests are the case `ctrl-c-works-in-a-workstations-shell-after-the-secret-has-changed` and `SessionTest.ALapsedTicketServesOnlyItsOwnJob`, which tries another job's group too.

Cost: with a lapsed ticket each key takes one listing more, and up to half a second more while a node of the group is silent.
