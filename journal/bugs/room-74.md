# room-74: needs were starved beside work that wanted two licences, or by their own user's narrow frames

Random mixtures of endless shots were run in the simulator, with one more need added to each. In 8 of 300, even with the first cause below mended, that need had not begun after 1,700 frames' time. There were three causes.

- Claims on counted things ranked by the things' names. Work that wanted `a` and `b` always had the claim on `a`, and so never yielded to the claimant of `b`. Claims now rank by age.
- A node is kept for a wide need once enough of its user's later work has gone ahead. That was counted only on nodes that suit the need, and only in the moments in which it could have had its licences. All of it now counts,
  and a node is kept at the user's turn whether or not the later work fits there.
- A need that left `b` idle while it waited for `a` lost its turn at `a` to its user's other work ([room-6](room-6.md)). Idle claims are now counted for each thing.

**Found by** random mixtures of needs in the simulator.

The tests are `Turns.ANeedForOneThingIsNotStarvedByWorkThatWantsItAndAnother` and `Mixtures.NoNeedIsStarved`. The longest wait in those 300 mixtures is now 390 frames' time, for a whole node behind the same user's narrow frames.

Nodes are kept somewhat sooner. The day on 40 nodes had 97.2 to 97.7% of the cores running, and on 8 nodes 94.2 to 95.2%. Over seeds 1 to 10 the mean spread on 40 nodes rose from 3.2 to 3.8%.
Only seed 2 misses the target of 10%, and it did before: it had 11.8%, and has 13.2%. With three seeds each, on 8 and 16 nodes and with 10-minute frames, no spread changed by more than 2.5 points, either way.
