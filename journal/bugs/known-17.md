# known-17: a node that could not send to over 32 peers sought no relay

**Found by** the test of [core-961](core-961.md), which left it open.

**Cause.** A search for relays needs some of the rations of probes and connections. That many silent peers keep both empty, as they must in an overload.

**Fix.** The two can be told apart. If the transport says that data is blocked, to a node that is no suspect, the cause is neither load nor a crash. The node then makes one search every 2 s, for all its peers together and outside the rations.
The relay that last answered is tried for 32 other silent peers each time.

**Test.** `WayOutTest` in `tests/link/overload_test.cc`. One node writes to all the others, and its machine reaches only one. The cells say when all had arrived.

| Nodes | 24 | 40 | 100 | 200 |
|---|--:|--:|--:|--:|
| Before | Within 2 minutes | Not in 2 minutes | The same | The same |
| Now | 7 s | 9 s | 31 s | 39 s |

**Cost.** Such a node tries four connections a second, so among 1,000 nodes it may take four minutes to find the only relay. By then [it has been removed](../data-paths.md), unless too many others have been.
