# The prompt beside a silent machine

## The problem

If a machine falls silent at Ctrl-C, the prompt waits for its verdict. A review timed that at 9c80b441, twice each, with a parent that waits for one real program. The program wrote to a file every 5 ms.

| At Ctrl-C | The parent hears | The prompt | The last write |
|---|--:|--:|--:|
| The program's node dies | 3.7 s | 3.7 s | At once |
| The same, and 2.5 s later a node dies that never had any of the job | 3.5 to 4.0 s | 6.1 to 6.2 s | At once |
| The program's node is cut off | 3.9 to 4.0 s | 3.9 to 4.0 s | 2.9 to 3.0 s |
| It is cut off, with `lease_ms = 500` | 0.53 to 0.55 s | 0.53 to 0.55 s | 0.4 s |

The second row was a needless wait. The 4 s are nearly the least that the lease allows: a program that is cut off runs on for 3 s, and nobody can tell that from a crash.

## The options

Only the first two figures were measured. The others are reasoned.

| Option | The prompt | Verdict |
|---|--:|---|
| [Named hand-offs](named-hand-offs.md) | 4 s, and no longer 6.5 | **Built.** It touches no promise |
| A lease of 500 ms | 0.55 s | Rejected. A stall of 0.6 s would kill a healthy node and its frames of 12 hours. It takes seven times the datagrams, which is over a core for each coordinator at 4,000 nodes |
| `vp run` names the silent node, and leaves with 75. The job ends by itself | 0.3 s | **Built, but only after a second Ctrl-C.** The review would leave at the first. But then `vp run` would return while a frame could still write for 3 s, and with no status, for a user who had asked for nothing of the kind |
| A second, short lease for attached jobs | 0.6 s, with every status | Not built: see below |
| To report the processes dead at once, and refuse their messages | 0.15 s | Rejected. Files and sockets would hear from the dead for those 3 s, which breaks promise 5 |
| An obituary from the machine's power controller or switch | Its delay | Not built. It touches no promise, but depends on the site |

As built, the prompt returns [235 to 249 ms](roll-call.md#figures) after the second Ctrl-C.

## The short lease

A node would run an attached job only under a lease of 500 ms, and freeze it when that lapses. If the node did not answer a Ctrl-C, later grants would say "this job is over on that node", and it would kill those processes before it thawed.
Once the last earlier grant had run out, parents would get a new status. The node would stay a member. [An earlier model](job-verdicts.md) has the rules for such a verdict on one job, and there is no prototype.

- The coordinators cannot grant so often, so each row of the grid needs a grantor. If a node and its grantor fail together, the wait doubles.
- Trackers, streams and moves would all need a verdict for a job and a node.
- A healthy node that stalls at Ctrl-C would run no traps, and lose statuses that it had not reported. That weakens promise 3.
- It does not help if the silent one is the client's node or the first coordinator.

A shot on half the farm meets a silent node in 1% of its Ctrl-Cs only if one falls silent every 200 s, which is 430 a day. Below that, this is not the 99th percentile, so we left it.
