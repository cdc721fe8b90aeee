# Reads and writes that never wait at the home

**The problem.** A process blocked in `read` or `write` on another node's stream must be movable, stoppable and killable at
any moment, with no byte lost or doubled. And what it wrote must appear before anything it then caused elsewhere.

## Options

| Option | Trouble | |
|---|---|---|
| Read ahead into a buffer on the reader's node | The buffer belongs to no process: a shell's `read` takes its successor's lines, and a second reader starves | Reasoned only |
| Park the request at the home, and cancel it for a move or a signal | Each cancellation is a round trip to a home that may be a stopped `vp run`. A stopped reader's parked request also eats the next line typed | Reasoned only |
| **The home answers at once; "wait" leaves only a note to wake that node** | One more round trip after a wake-up, and a herd when many wait | Built |

With the third, a blocked call is nothing but its own arguments, so its image is those. Only a call in flight delays a move or an
exit. Reading the terminal from the background needs no special case either: the test is made again at each try.

**Writes are acknowledged, not buffered** ([no longer so](write-behind.md) for a shell's to its client). Writing behind would need a flush before every fork, signal, exit, move and write to any
other stream, and each place forgotten would be a reordering. Waiting for the acknowledgement gives causal order with no such list. The
price is a round trip for each `echo`; those of different processes on one node share a packet.

One shell loop, 20,000 short lines, on a local cluster of four nodes. Single runs on a shared 32-core machine at a load of about 160, so
they show only the order of magnitude:

| Stream | Time | A line |
|---|---|---|
| Pipe to a reader on the same node | 51 ms | 3 µs |
| Pipe whose home is another node | 396 ms | 20 µs |
| File opened here (through a thread) | 239 ms | 12 µs |
| File opened on another node | 575 ms | 29 µs |
| Client, from the gateway | 830 ms | 42 µs |
| Client, from another node | 874 ms | 44 µs |

200 MiB in 1 MiB writes reached the client in 777 ms. Between machines, with a round trip of 1 ms, one writer would get a thousand lines
or 64 MiB a second. That is the weak point of the design, and several requests in flight for one long write are the next thing to try.

## The herd

Waking every waiting node whenever a pipe has room makes them all send their data again. In the simulator, 100 writers on 50 nodes wrote
500 lines of 2 KiB to a slow reader:

| Waking | Requests |
|---|---|
| Every node | 11,729 |
| One node at a time, which passes the turn on by asking | 930 |

A woken node may never ask, since its process may have left, so a turn lapses after 20 ms and then everyone is woken. Up to four
waiting nodes are simply all woken, which spares the common case that delay. The client still wakes every node, but only when half of
its 128 KiB is free.

## The client as a home

A job's standard streams could have had a home on a node and been rebuilt after its death, but only the client knows what it has
printed. So the client is the home, and a node only relays. The first sketch put the job and the gateway's address in the descriptor. Neither
is needed: the process knows its job, and the job's ID names the node that the client first talked to. So a client's stream is a channel
number, with nothing to count, confirm or close. A worker's `echo up` and its exit cost one message each way, and a test holds that.

The client keeps even the answer "wait", for a repeated request. Doing it again looks harmless, but the node may act on the first answer
while the second attempt succeeds, and so write twice.

## A client that is stopped

"In flight for one round trip" is false when the home is a stopped `vp run`. A process that was writing to it could not be killed, even by
SIGKILL, nor moved for a drain. Giving up on the request after a timeout would be wrong twice: a killed writer's line could come after its
parent's next one, and a moved writer could not know whether to write again.

So the *gateway* says that the client is silent, and up to which request. Those are then ahead of anything that can follow, and the process
may end. A process that moves takes its request's name with it, and the client gives the answer that it gave, or will give, to the original.
The source first asks the client to keep that answer, since its own later requests would let the client forget it.

## Dropped

`unread`, to give back bytes that a bridge to a real program had read ahead. The host of real programs traps `read` and never reads ahead, so
it went before it was used. That host needed `await` instead, for `poll`.
