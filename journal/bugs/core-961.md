# core-961: a node that could not reach several peers never looked for a relay

A machine could send to only one node of the others, and no view settled for as long as that lasted.

**Found by** `LastingFaults.AMachineThatReachesOnlyOneOtherHoldsNobodyUp`, in one fresh seed of some hundreds (2827292187 at f07d405f).

**Cause.** A search for relays needs some of [the ration of connections](../overload.md). Each direct probe of a peer with no connection was charged to it, though the transport makes one attempt at a time.
A few such peers kept the ration overdrawn for ever.

**Fix.** A hop is paid for once, until the ration is whole again.

In `tests/link/overload_test.cc`, one node writes to all the others, and its machine reaches only one of them. The cells say when all had arrived.

| Nodes | 10 | 16 | 24 | 32 | 40 or 100 |
|---|--:|--:|--:|--:|--:|
| Before | 7 s | Not in 10 minutes | The same | The same | The same |
| Now | 3 s | 21 s | 31 s | 66 s | Not in 10 minutes |

**What is left.** With more silent peers than the ration has connections, a node still does not search. It cannot tell that from an overload, in which every node's search would keep the farm down.
It uses a way by which a peer's own data has come. If its datagrams pass, it is [removed](../data-paths.md). In the whole simulated cluster, where few nodes have so many peers at once, 24 seeds on 24 to 52 nodes passed.
