# Group signals: waves, with the marks kept by node

**The problem.** Each member of a group must get a signal exactly once, while members fork, move and join, and nodes die; and no member
may see an effect of the signal before the signal. It must cost messages by the node, not by the member.

**A log sequenced by the tracker** is the simplest design, but it stalls while the tracker is silent, and reachable members must
get a signal within a second even then. We did not build it.

**Waves with a mark on each process** was the plan, and a model had checked its first seven rules. Writing it out showed two costs.
Every exit report, stream message and kill has to carry its process's marks. And marks have to be dropped when a wave ends, so a late
copy of the wave must be stopped some other way, by news of retirement that travels with every move.

**Chosen: three changes to that plan.**

1. *Marks belong to the node's part of the group, not to the process.* A node applies a wave to all its members in one step, so they
   have all had the same waves. A fork copies nothing, and a move carries one set of marks for the whole batch.
2. *A mark is a watermark for each caller, and outlives the wave* by ten minutes of running time. A late copy finds it and does nothing.
   It is by caller, not by node, because a client that retries through another node must not deliver twice.
3. *Active waves go ahead of every message on a link.* We first meant to attach them only to messages of the same job. But a trap
   can signal another job, which can signal back, so the order has to hold for all traffic.

**Things that we got wrong on paper, before the code.**

- *One round cannot prove that a group is empty.* A member can leave a node that has not yet been visited and land on one that has
  answered. It gets the signal, on arrival, but no answer mentions it, and the caller would hear "no such process". So when nobody was found,
  two more rounds follow: one waits for all that is in flight, and one collects. `ps` is those two rounds. The usual kill takes one.
- *Members can outrun a wave.* If a node that the tracker has not yet heard of may send members on, a chain of such hops stays ahead of the
  node set. So a node sends nobody on until its own claim is confirmed. That costs a newly placed group leader one round trip before its
  workers leave.

**Change 3 went too far,** and forty Ctrl-Cs at once showed it: see [many-waves.md](many-waves.md).

**When the tracker is silent** for 120 ms, the sender floods all nodes, and the call itself waits for the verdict. When a relay is slow
for 120 ms, the sender visits that relay's nodes itself.

**Relays are fixed** by node number (one for each block of 32), not chosen from the node set, so that every job uses the same links.
