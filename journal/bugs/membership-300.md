# membership-300: a node that is two relays away is removed

The contract says that a node "is routed round if any path works". A path had at most one relay (K44), so a machine that had TCP only with one that had it only with a third lost its work.

**Found by** staging the limits that the documents admit.

**Fix.** A relay whose own connection to the peer is blocked now passes a probe on through a second relay (`Links::lengthen_way`), and the answer shows the prober that way. The case is `node-two-relays-away-keeps-its-work`.

**Cost.** While a node has no data path, each relay that is tried sends up to ten more probes, at most four times a second. No message has changed.

**Still open.** That attempt fails at three relays, as `node-three-relays-away-keeps-its-work` shows, since a packet names at most two. Each further relay would multiply the probes by ten, and must be found in the same 3.5 s.
The contract's condition for removal holds too, since full-size probes fail with most of several nodes that reach each other.

A user sees: a node whose data can reach the others only through three relays or more is removed, and its processes are killed by node failure.

**Now a stated limit,** which is no fix. Routing is promised through two relays. The loss is reported. The case `node-three-relays-away-keeps-its-work-or-is-reported-dead` asserts what is promised, in place of `node-three-relays-away-keeps-its-work`.

**Mended.** A way now names any number of relays. The last relay of a probe that cannot pass it on lengthens it, by its own whole detour or by a search, and never through a node that has had it.
The probes do not multiply as we had feared, since each node searches at most four times a second, whoever asks.
The tests are `node-three-relays-away-keeps-its-work` and `LinksTest.DataFindsItsWayAlongAChainOfFiveRelays`.

**Cost.** One byte in each packet, and about 140 of memory for each peer. A way must still be found within 3.5 s, with ten relays tried in each search, so a lone one on a large farm can be missed.

**Still open.** `node-with-one-relay-among-many-keeps-its-work` shows that, and is expected to fail. It takes only 74 nodes, not the hundreds that we had supposed.

A search tries relays in a fixed order, which depends on the number of members and on the target's place among them (`add_relays` in `link/detours.cc`).
So all who look for the walled-off node try the same relays, and many searchers find no more than one would. The result depends on the farm's size, and hardly on luck:

| Nodes | The search for the walled-off node that first tries its one relay, by calculation | The frame |
|---|---|---|
| 98 | 3rd | Lived |
| 74 | 9th | Was killed |
| 95 | 12th | Was killed |
| 140 | 12th | Was killed |

Our first case had 98 nodes, and passed. A change of the order alone could make this one pass too, and mend nothing. Try a fix with other sizes as well.
