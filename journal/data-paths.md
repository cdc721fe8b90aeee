# A node with heartbeats but no data path

**The problem.** Heartbeats are small UDP datagrams, and data goes by TCP. On six machines made of namespaces, we dropped one machine's TCP, and in
another run all packets of over 1,400 bytes that were sent to it. The node stayed "up" for good. Ctrl-C never returned, and the death of *another* node was never
reported, because the barrier after its verdict waited for this one. The rules are now in [membership.md](../docs/internals/membership.md#a-node-with-heartbeats-but-no-data-path).

## Who decides

All of these were reasoned; only the last was built.

1. *Send heartbeats by the data path.* A heartbeat would queue behind megabytes, so load would kill nodes. That is why they have a socket of their own.
2. *Remove whoever is complained of.* A node that cannot send complains of everybody, and a busy node is complained of by everybody.
3. *A coordinator examines the accused.* It must choose whom to examine among up to a thousand complaints, keeps state that dies with it, and may be the broken
   node itself. A removed node would need a second mechanism to prove that it is mended.
4. **A node examines itself, and the coordinators only count.** A complaint makes both ends probe a witness. The same check is the proof for coming back.
   The limit of a tenth is kept in the charter, so two coordinators cannot exceed it between them.

A node that is marked in the charter gets no grants, and is voted on when its grants have run out. So the lease's safety argument is unchanged. It costs 4 s of the 10.
The node could give up its lease at once, but that is safe only once its real programs are known to be gone.

## Telling broken from busy

A probe that is late says nothing. Only the kernel's word counts: it is retransmitting, or cannot connect. A busy daemon's kernel still acknowledges, and a full
receive window is not a retransmission. Failing to get a descriptor, or a peer that accepts and hangs up, is not counted either.

An overloaded farm has many stalled links, and must not answer them with thousands of handshakes. So a check begins with one witness, and widens only on the
kernel's word. A complaint that reaches nobody starts nothing, so a crash causes no probes at all.

## Traps

- **A short partition looked like a lost data path.** TCP backs off, so after 3 s without any traffic, datagrams pass again while data stays blocked for up to 2 s
  more. That node survives its lease today, and must go on doing so. We saw this on paper: a witness counts only after it has been heard for 1.5 s without a gap, and
  a blocked probe is sent again on a fresh connection.
- **Witnesses of one machine reach each other** through shared memory. With three machines, one of them broken, a healthy node could have failed with "most of several
  nodes that reach each other". So witnesses are on different machines.
- **A small probe passes where the data does not.** The first version of the simulated test hung: the link's probe was answered directly, the data was sent directly
  again, and no relay was ever tried. On real TCP the probe queues behind the data, until the connection is replaced. Probes are now as large as what they ask about,
  once a way is in doubt.
- **One relay at a time is too slow** when a single node of fifteen can reach the peer, since the node would be removed first. After 2 s, eight are tried at once,
  with one on the machine of each end, and the one by which the peer's own data came. Not for a suspect, though: by arithmetic, a machine that lost power
  would have had its 1,000 callers make tens of thousands of handshakes with relays, just before its verdict.
- **A fresh connection looks well** for a few hundred milliseconds in an MTU hole. We first added up the moments at which a probe was seen to be blocked, and the nodes of one machine
  were marked after 4.1, 5.6 and 6.4 s, the last too late. The time now runs from the first such moment to the latest, and only an answer resets it.
- **A node was removed although one other could relay for it,** once in two runs on the rig, and we kept no logs. By reading: if only the way back is jammed, the sender's TCP sees nothing
  wrong, so it waited 10 s before it tried a relay. Now the receiver, whose TCP does see it, answers probes through relays. The next 24 runs, half with moves and output, removed nobody.
- **Unseating a marked coordinator at once made its verdict later,** 6.8 s after the mark and not 4, in a simulated cluster whose coordinators had just changed. A new term
  restarts the wait for former mandates. It keeps its seat until the verdict, unless there are fewer than three.

## Measured

On six machines made of namespaces, with a job's output and a Ctrl-C under way, we took one machine's TCP, its large outgoing packets or its large incoming ones. In eleven such runs, with each
member of etcd and the client's node among the victims, the verdict came after 7.6 to 8.2 s. The prompt followed within 0.7 s, except for a client on a machine with no TCP at all, which can reach no other node.
A machine of three nodes went in 7.8 to 8.1 s.

## What is left

- A path is at most [two relays long](bugs/membership-300.md). A node that could be reached only through three is removed, if most witnesses fail.
- A box that acknowledges TCP and then drops it looks like a busy node, for ever.
- A node is removed if its path heals too shortly before the verdict to be proved. [An earlier healing saves it](faults-found.md#a-node-that-was-removed-long-after-its-path-had-healed).
- A node that was removed and then switched off counted towards the tenth until it returned. [That is mended](bugs/membership-7.md).
