# known-40: a coordinator that lost packets unseated a healthy one

**Found by** `tests/membership/lossy_links_test.cc`, in 14 seeds of 2,000 ([the journal](../lossy-links.md)).

**Causes.**
1. It missed both of the others before it had seen gaps from anyone else, and acted as if both had crashed.
2. The others missed its answers, so their heartbeats counted as silence. That could outlast even its longer patience.
3. In its first seconds it saw three runs of losses from one coordinator and none yet from most members, and called that one lossy.

**Fix.** Each heartbeat says whether the other coordinators are answering. While most say so, a takeover waits 4 s, or 8 s if the coordinator also hears badly. After real crashes they stop saying so before a takeover is due.
And one coordinator finds another lossy only if that one has lately missed an answer from the third.

Our first fix met only the first cause, and left 2 seeds of 3,000. The third showed once the second was mended. Against that we first made no finding for 3 s after beginning to hear badly, which seed 16664 got past.

**Tests.** `ACoordinatorThatBrieflyMissesBothOthersLeavesThemTheirSeats`, and `ALossyCoordinatorDoesNotTakeOverFromHealthyOnes`, which allowed three takeovers and now allows none. Both fail without the fix. The second has passed 40,000 seeds.

**Cost.** One byte in each heartbeat. If all three coordinators are cut from one another but not from the workers, one takes over 3 s later.
