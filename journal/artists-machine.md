# A job does not hang on an artist's machine

**The problem.** On separate machines, 8 s without the client's link hung its job up, a workstation that lost power was never missed, a detached job
died with the node that `vp` had talked to and kept no output, and a Ctrl-Z beside a silent node lost the job.

## Starting elsewhere

A detached job, and any job of a node that takes no work, must start on another node. The options were reasoned, not measured.

| Option | |
|---|---|
| Send the client to another node | Nothing would check that the job's directory and arguments exist there |
| Forward the request between nodes | The same, and a new protocol with two ends that can die |
| **Move the first process before it has run** | Chosen: an ordinary move, which refuses what is tied to the machine and is already tested under faults |

The price is that the job's ID still names the node that was asked, which tracks it while it lives. If that machine is switched off, a surrogate takes
over at the verdict, and until then new children may start beside their parents. No process is lost.

The first process opens the output file itself, so the output depends on no client, and real programs write to it directly. The client reads that file
for `vp logs` and `vp attach`, with its own rights, so the daemon has no new request that reads files.

## Telling a dead link from a stopped client

A stopped client sends no pings, so only its kernel can answer for it. TCP's own timeout cannot serve either: it also ends a connection whose peer
merely reads nothing. So a client's connection has no timeout, the kernel probes it every 3 s, and the node reads once a second how long the other
machine has owed an answer. At 110 s the client has vanished.

- The client's end must be as patient. Had its kernel given the connection up, it would answer the node's next probe with a reset, which looks like an exit.
- 110 s leaves room below the promised 120 s. It is also above the kernel's ninth retransmission, at about 103 s on a LAN, which is the first after a
  60 s outage if the client is stopped and cannot call again. On a link with a long round trip that may come too late.
- If a stopped client's buffer is full, our kernel's probes are up to two minutes apart. At first we waited for three to be lost, which could take
  six minutes. Capping their spacing needs Linux 6.15. But the client's kernel probes too, every 3 s, and though its probes move none of TCP's clocks
  they are counted (`tcpi_segs_in`). The node watches that count.
- If the client's node dies, the coordinators give it the same 110 s. A local client had 10 s at first, which hung up one that SIGSTOP had stopped.
  Giving every client 110 s would keep the job of one that had exited. So each client binds an abstract socket named after its token, and another node of its
  machine looks for that name every 10 s. A standby connection to a second node would also serve a machine with one node, but cost every `vp run`
  a handshake; we did not build it.
- A drain waits 2 s for a client to leave, and then leaves it to the coordinators.

## Ctrl-Z

`vp` used to stop itself after 1 s whatever had happened, so behind a silent node it stopped with nobody knowing, and was taken to have vanished.
It now stops only once the store has that fact, changing node first if it must. A SIGCONT or a Ctrl-C meanwhile calls the stop off; otherwise `vp`
would stop after the only SIGCONT had passed. The price is that Ctrl-Z does not give the prompt back while no node, or no store, answers. `vp` says so.

## Saying what it waits for

A listing was the obvious source, and is the wrong one. Its first round waits for reports that are on their way to the silent node, so healthy nodes appear
as gaps, and it carries a row for each process. A roll call asks each of the job's nodes directly for a count and one example, and waits for nothing.
It is taken only on a terminal, and only once a Ctrl-C has lasted 300 ms.

The search for another node blocks the client's loop for up to 750 ms, in which two Ctrl-Cs would merge into one signal. It now gives way to a signal.
