# The matcher keeps its books through views

## The problem

The matcher forgot everything in each view. It granted nothing until that view had settled or was 5 s old. A silent node keeps a view from settling for 4 s, and its verdict
begins another. So with one worker lost every 3 s, no frame started anywhere for as long as the failures lasted: 33 s in one run. At 1,000 nodes with one event a second, 96% of `need` calls took over 15 s.
Each view also made every node repeat every queued job.

## The options

| | Outcome |
|---|---|
| Keep forgetting, but grant cores after 200 ms | Tried at 1,000 nodes and one event a second: `need` took 14 ms at the median and 83 ms at p90. Licences and moves still never came, and each view still repeated the whole queue |
| Keep the books, rebuild with two musters, and treat a dead node's counted things as ghosts until a muster ends | This is what trackers must do, and was the plan. The model shows that room needs neither, so it was not built. It would idle a dead node's licences for a second verdict |
| Record the seat and its first view in the charter | A matcher that skipped a view could then keep its books. It changes the stored format, and was not built |
| **Keep the books, and let each new matcher call every node once** | Chosen |

A *tenure* is the unbroken run of views in which one node is the matcher. A node that has answered a tenure's call obeys no earlier one, as an acceptor does in Paxos.
Only the matcher's order makes a hold, for a move too, and the matcher books it before it gives the order. That is why room is easier than tracking:

- **One round rebuilds the books.** A need cannot slip from a node that has yet to answer to one that has, since the second would refuse the old matcher's order.
- **There are no ghosts.** A dead node can have passed a need only to room that is in the books already. Its licences are free at its verdict, unless the need is booked elsewhere too.
- **A joiner is not awaited,** since no earlier matcher knew of it. It answers only once it can fork.
- **Moves wait for nobody** but their two nodes.

The price is two messages for each node when the seat changes, and for each joiner, even on a farm that never uses `need`.

## Evidence

`models/room.pml` has three nodes, two needs and one licence, with late and skipped views. Its three searches pass, and so did a larger one with two deaths and a move (5.2 million states).
Five searches each take out one rule, and each finds an error. The old code got one of those rules for nothing, by demanding equal views: an order may name a source that the receiver already knows to be dead.

The model leaves out queues and wishes. Reading found one hole there: if a move's destination died before it sent the grant, nobody asked again, which every view used to cause.
The matcher now tells the source to. `tests/room/churn_test.cc` has that case, and the bounds on pauses while nodes keep failing.

## What forgetting had hidden

Each view used to undo every choice, so some had no other way to end. We found these by going through the matcher's tables after the change. Each has a test that failed first.

- A claim on a count that was removed stayed for ever, and kept the claimant's other licences idle.
- A node stayed kept for a wide need whose count had been lowered, or after the node had begun to drain.
- A frame that was offered a silent node waited for the verdict, and a node with no data path may never get one. It is now offered other room once that node is a suspect.

Counted things still wait if the matcher is new, or skips a view, while some node can neither answer nor be removed.
