# Keeping each wave among the nodes of its job

## The problem

The campaign on 4,000 nodes collapsed after about 170 s of faults, with nine messages in ten a `Wave`: see [the roll call](roll-call.md#the-campaign-on-4000-nodes-still-failed).
A node told each peer of every wave that it knew of, ahead of almost any message, and each peer did the same. So a wave that lasted for seconds reached every pair of nodes that spoke.

## The question for a machine of its own

With prefaces kept to a wave's own job, does `campaign.py run largest` pass, and if not, what grows next? Only 4,000 nodes show that: on 1,000 the campaign passed already.
One machine of 32 cores answers it.

## What we built

**A wave bears on jobs, and goes ahead of their messages alone.** A job's wave bears on that job from the start. A group's names no job, and neither its sender nor its tracker need know which that is.
So a node learns it from a stake of its own, or from the preface, which names the job.
- We first meant to have the tracker supply the job. Claims do not carry one, and a flood has no tracker.
- **Across jobs.** A signal names its sender's job. Where it is delivered, the waves that bear on that job come to bear on the target's too. Before, any process's signal made every job-wide wave on that node go to everybody.
  A list of a wave's causes inside it would be exact, but a storm of W signals would cost W² bytes. No descriptor is shared between jobs, so a pipe between two is a channel that vproc does not see.
- **The node that starts a wave** puts it ahead of all its messages, with no job. Otherwise a line typed after Ctrl-C in `vp shell` could overtake the signal.
- **A confirmation** carries the waves of its origin's IDs, and a visit its own wave.
- A message that says nothing still carries everything, so a new kind is safe. We gave a bearing to those that the counters showed: requests, moves, the ledger's and the balancer's.
  The matcher's keep theirs, or a frame could be granted the room of a sibling that Ctrl-C has ended, before it has the signal.

**After a death, only a node whose teller has died asks anything.** The plan was that nodes with members ask for adoption. A shot has members on 2,300 nodes, so that is still 2,300 messages and a second sweep at every death.
The tellers already form a tree whose root sees the wave through. A node that has lost its teller turns to the sender, and only if that is dead to the tracker. One that has left the node set gives its outcome to each new tracker.

`wave.pml` has both rules, and three new searches that each take a part out. In the simulator, another job's 24 forks and moves beside a lasting signal carry 1 `Wave`.

## The first run

Seed 7201, with only those two changes and [the counters](paths/count-messages.patch), on one virtual machine of 32 cores and 62 GiB.

| | e70cc9be | This |
|---|---|---|
| `Wave` messages a second | 0.06 to 9 million | 6,000 to 73,000, and 650,000 for ten seconds after a tenth were lost |
| A `vp kill`'s median, by spans of 20 s | 0.02 s, and 31 s at the end | 0.02 to 0.8 s throughout |
| Memory in use | 34 GiB, and 71 after 280 s | 31 GiB, and 50 after 540 s |

The farm no longer collapsed, at 27 to 31 busy cores. The run still failed, in two ways.

**The watch on memory stopped it at 540 s,** since it keeps a fifth of that machine free. Page tables had grown from 3 to 10 GiB. A silent node's mailbox fills, and each writer then needs a table for each far shelf that it touches, for good.
A `pwrite` would need none, but takes one lock for the whole machine. We tried [mapping them afresh](#mapping-the-far-shelves-afresh-was-taken-out).

**Twenty healthy jobs were hung up** when a tenth of the nodes were paused and declared dead. We first suspected the coordinators' backlog. It was two faults in a row.
1. Each notice of a lost process counted as a write of its job's whole record, against the user's allowance. So for 13 s no node would take that user's jobs or clients. Such notices are now free.
2. A client that had left a slow node was turned away by one node after another. It keeps its last 16 lines open, so after three seconds it closed the one on which it was attached. It now closes the lines that have turned it away instead.

## The second and third runs

Both had those two mends, [named hand-offs](named-hand-offs.md) and the fresh mappings. Each had a new seed, and about 560 faults in 600 s. Both failed.

| | Seed 7202 | Seed 7203 |
|---|---|---|
| Memory in use | 31 GiB, and 41 after the faults | 32.1 GiB, and at most 47.6 |
| The end | Stopped by the watch on memory, in the closing Ctrl-C of 160 shots | Every job ended, and nothing was left |
| Healthy nodes that died | None while the faults lasted | 18 |
| Crashes reported late | 10 of 989, the last after 19 s | 388 of 600, the last after 28 s |
| Blame on a node that was not struck | None | 32 of 1,636. Those that we read name one of the 18 |

**In the second run the remedies for one slow node fed an overload of all.** A late relay is gone round, and a Ctrl-C whose tracker is late floods the farm. With 160 at once, all were late: 130,000 visits a second, and up to 250,000 probes.
Now relays are gone round only if few of them are late, and floods are rationed unless the tracker is a suspect. The scenario `all-relays-late` sends 47 visits, where it sent 93. The third run had both, and its closing Ctrl-C ended.

**The second run's late reports** fell in gaps of their jobs' output. By reading, their clients had changed node, and a stream that is taken up anew waits for a muster of everybody. Streams have no names yet.

**In the third run, hundreds of nodes were blocked for 9 s at the same time,** and logged that their work had hung. The machine had 28 to 31 busy cores. A Ctrl-C's median was 4.6 s and its worst 41, and a `vp kill`'s median 0.085 s.

### Mapping the far shelves afresh was taken out

[A writer dropped its page tables](paths/remap-far-shelves.patch) by mapping the far shelves again.

| | Page tables | Nodes whose work hung together |
|---|--:|---|
| Never (first run, 540 s) | 10.3 GiB | None |
| After each 96 tables (second run) | 2.2 GiB | 944 reports, in the closing overload |
| The same, but rationed (third run) | 8.2 GiB | Hundreds |

A new mapping takes the shared file's lock, which is one for the whole machine, and its holder may be waiting for a core. That is our suspect for the blocked nodes. We did not take the kernel's stacks, so it is not shown.
Rationed, it saved little, so it is gone. **No run on 4,000 nodes has been made without it since the first.** On a machine of 62 GiB the watch on memory may well stop one.

## A silent node beside a paused one

`fault_cost.py` on 2,000 nodes, three runs each, in turn, on a machine that ran nothing else. The figures are messages for each node.

| | 9c80b441 | This |
|---|---|---|
| A silent node | 6.4, 6.2, 8.3 | 4.0, 3.7, 3.9 |
| The same, beside a paused one | 23.2, 21.6, 28.8 | 4.0, 3.7, 3.7 |

One node's recorder was full, so the counts are a little short. No other size was run.

## What is left

1. Run the campaign as the code now stands, and take the kernel's stacks of any node whose work hangs.
2. Page tables for the far shelves: a writer needs one for each full mailbox that it has ever written to.
3. Names for streams and last words, so that a client that has changed node waits for no muster.
4. Probes and `Locate` still grow with lateness, and the turnstile gives way after 1 s.
5. Queues have no general bound, and a listing is neither paged nor cancelled.

These are taken up in [4,000 nodes that keep failing](largest-farm.md).
