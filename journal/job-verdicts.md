# A verdict on one job, and a later verdict on its node

**The problem.** One number, the lease, serves two wishes. Beside a silent machine, an artist who presses Ctrl-C twice wants the prompt within a second. But a frame that has run for hours should outlive an outage of 6 s.
On six local nodes, with one cut off, three trials each:

| `lease_ms` | From Ctrl-C to the prompt, with a second one after 0.3 s | A real program after an outage of 6 s |
|---|---|---|
| 3,500, the default | 3.55, 3.63 and 3.75 s | Killed by node failure |
| 7,000 | 7.45, 7.59 and 7.81 s | Ends with status 0 |

**The design.** The lease is 0.7 s, after which a silent node freezes. A second Ctrl-C asks the coordinators for a view in which that job is dead on that node. The node's own verdict comes much later.
**It is modelled, and not built.**

## What the model shows

`models/job_verdict.pml` finds no error in 27,403 states, and the node does run again afterwards. It finds one without any of these rules.

| Rule | Without it |
|---|---|
| A coordinator votes only when its grants have run out | The process writes a file after its death was reported |
| After the view, only a node that has destroyed the job gets a lease | The same |
| Other nodes drop the job's exits that were under way from that node | A child is reported twice |
| And its signals | Another job gets one from a dead process |
| And its images | The dead process runs on another node |
| That node drops the job's images that were under way to it | It runs there |

The first two are small changes to membership. The last four are the cost. Today they are one check in `Links`, which drops all packets of a dead incarnation. Here the incarnation lives, and a batch mixes many jobs' messages, many of which name no job.
Each handler would have to ask, and so would the roughly 180 places that now act on a node's death.

The model also leaves out what that node does for the job's other processes: it may track their PIDs or groups, or be the home of their pipes. The prompt waits for those too, so trackers, musters and streams would all need a takeover for one job.

## The price of the short lease

It is paid always, and not only after a second Ctrl-C. Heartbeats come five times as often, and a stall of two coordinators for 0.7 s freezes the whole farm.

## A later verdict alone

It is safe: `lease.pml` lets a vote come at any time after the lease. A farm that prefers its frames to its prompt can set `lease_ms = 7000` today, as the table shows. It is not the default, for two reasons.
The prompt should return within 5 s. And deaths must be reported within 10 s, while a verdict of 4 s [has taken 6.4](leases.md) when a coordinator and etcd's leader died too.

The next thing to try needs no new kind of death. Keep the lease of 3.5 s, vote after 7 s, and let a Ctrl-C bring the vote forward to 4 s. Other jobs on that node would then die only if somebody interrupted a job there during the outage.
The 10 s would need measuring again.
