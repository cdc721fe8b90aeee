# Resend in one place, and recover at one barrier

**The problem.** The network loses, repeats and reorders, and nodes die at any step. The core has about twenty kinds of
exchange. If each has its own timer, retry and duplicate filter, each is a place for a race.

**Options.** (Reasoned, not built both ways.)

1. Every protocol retries on a timer and is idempotent. No layer is needed, but every message needs an acknowledgement of
   its own on the critical path, and timers misfire when CPU is short: a prototype with UDP and a 50 ms timer made 3,400
   retransmissions a round for 52 real drops, with 1,000 nodes on 2 cores.
2. Exactly-once, ordered delivery between live incarnations, with views delivered in step with messages. Protocols then
   resend only when a view changes.

**Chosen: 2.** `Post` and `Links` give it. Three things fell out that we had not planned:

- *Order replaces acknowledgements.* One `ConfirmClaims` covers every claim sent before it, however many.
- *A preface.* Since a link is ordered, a node can put its active waves ahead of anything else that it tells a peer. That is
  the whole of "no effect overtakes its signal", for streams too, which know nothing of waves.
- *Laziness.* A message may wait up to 40 ms for company. Acknowledgements of exits, dropped claims and retired waves all do,
  which takes them off the path of a Ctrl-C.

What it costs: a large message delays those behind it to the same peer, and a node holds what it sent until it is acknowledged.

**The barrier.** A surrogate must hear from every survivor before it may say "no such process". If each node reported to
each surrogate, losing 100 nodes of 1,000 would take 90,000 messages, nearly all empty and on cold links. Instead a node
reports only what it has, waits for the acknowledgements, and then says "done" up one tree: 2,000 messages a view, for any
number of surrogates. Streams and the job ledger use the same barrier.

Its weakness is that a second silent node holds it up until that node's own verdict. So nothing with a deadline depends on it:
see [moves.md](moves.md) for how a parent learns of a lost child without it, and [waves.md](waves.md) for signals.

**The codec.** Messages are plain structs, encoded field by field with Boost.PFR (`src/base/wire.h`). Protobuf would have given
evolving schemas, at the price of a second set of types and a conversion at every edge, and it cannot keep objects shared across
the images of one batch, which is what makes 32 workers cost little more than one. The price of our choice is that any change to a
message is a new protocol version, and nodes of different versions refuse each other.
