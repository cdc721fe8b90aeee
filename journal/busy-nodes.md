# A busy node is not a dead one

## The problem

Load alone [got nodes declared dead](bugs/core-1006.md). One loop did a node's work and kept its lease, so a heartbeat waited for the step in progress. Steps are [bounded in work](turns-and-limits.md), at about 200 ms, but not in time.
A coordinator also needs 6% of a core for each 1,000 nodes, and on a full machine its fair share is less.

## The designs

Only the last was built. The others were rejected by reasoning.

| Design | A long step | A starved node | A starved coordinator | Why not |
|---|---|---|---|---|
| Shorter steps, and a stricter turnstile | Only those that we have found | Only if other nodes starve it | No | Each new handler must be right, and no step is short without a processor |
| A longer lease, or one that follows the load | Up to its length | The same | No | The 10 s would not hold under load |
| The machine's watcher vouches for its daemons | Yes | Yes | No | It must tell a paused daemon from a busy one from outside, and its own stall would strike the whole machine |
| A thread that only sends heartbeats | Yes | Yes | No | Grants still wait for a coordinator's loop, so the farm freezes and verdicts are late. The thread must follow the charter to know whom to send to |
| **All of membership on a thread** | Yes | Yes | With real-time priority | |

`Membership` already touched nothing but its hooks, so its protocol is unchanged.

## Details that matter

**The loop does not read the lease.** It is told of it, in the queue that also brings views and the expulsion. A shared variable would be quicker, but the thread may have joined again while the loop is still in a turn of the dead incarnation.
`models/lease.pml` has both threads, and finds the error in that variant. The spawner's fence is still renewed by the loop, so programs stop during a turn that outlasts the lease.

**A loop that hangs must still get a verdict.** The clock cannot tell a hang from starvation, but the kernel can. `LoopWatch` counts the time that the loop has run or been blocked in one step, and not its waits for a processor.
After 5 s the whole thread stands still, which is a pause, and so needs no new argument. A thread that only stopped sending could still have taken over through the store.

**No lock is shared.** Asio's `post` wakes the receiver while it holds the receiver's lock. A real-time thread would push the sender off its core and then wait for it. So `net::Inbox` is a list and an eventfd, and the thread's log lines go through the loop.

**Niceness would not do.** It counts only within a cgroup or a session, and each local daemon has a session of its own. The thread takes its priority only once it has joined, since thousands of joiners would otherwise keep etcd from the processors.

**The data path** can be seen only by the loop, which reports before each heartbeat, and every 125 ms while it probes. A report lapses after 750 ms, so a busy loop gives no grounds for removal.

## What it costs

- A thread, a second client of the store, and four wake-ups for each heartbeat where there were two.
- A loop that hangs is reported after 9 s, not 4. A crash or a pause is reported as before.
- A busy node is no longer a suspect, so nothing avoids it but by its load, and a busy matcher keeps its seat.
- The ledger's client of the store no longer learns from membership's that a member of etcd is silent. Its first call after that may take 600 ms more.

## Figures

The main job at a tenth of its size: 48 nodes on six cores of a busy host, 2,000 workers beside 36,000, and 25 trials. The builds ran alternately, three times each. The second also has the fixes to [listings](bugs/core-1005.md).

| | 949b455b | With the thread |
|---|---|---|
| Ctrl-C to prompt, median, ms | 12.1, 13.7, 10.0 | 12.6, 11.5, 12.2 |
| The worst | 22.1, 25.8, 19.6 | 24.1, 17.6, 21.0 |
| Launch, median, ms | 27.7, 30.4, 23.7 | 26.6, 24.1, 25.1 |
| An idle node's processor time, ms a second | 0.76, 0.81, 0.79 | 1.00, 0.98, 0.95 |
| Its own memory, kB | 1,421, 1,419, 1,425 | 1,485, 1,487, 1,501 |

We also began forty shots of 5,000 workers on 62 nodes that shared two cores with 200 busy programs, once with each build. Neither had them all running after 100 s. 949b455b had by then declared 4 nodes dead, and the new build none.
With 32 rivals and shots of 1,200, neither lost any.
