# room-706: a drain waits for other people's questions

`vp drain --deadline 3` returned after 23 s on a busy farm, though its node had no process after 2 s.

**Found by** an independent check of the promises. We ran that check with only its deadlines (seed 737464), on a build that logged what each drain waited for. Three of six drains took 6.2, 9.0 and 11.8 s.

**Cause.** A drain waited until its node had no errand and no wave, and only then moved its streams. But clients go on using a draining node. Their listings and moves counted, so one errand held a drain for 6.6 s, and requests that overlap hold it for ever.
The node then stayed for 2 to 3 s after its last stream had left, since it counted the ticks of a timer that was already running.

We first suspected views that did not settle. The node's log had only stopped saying so when it gave up its seat.

**Fix.** Listings, lookups and orders to move or requeue no longer count, since whoever wants one asks again through another node. Signals and exit reports still do. The stay is exactly 2 s.
A drain that is 2 s past its deadline now says what it waits for, on a terminal or not. The test is `Deadline.IsNotHeldUpByWhatClientsAskThroughTheNode`.

With that (seed 760543), eleven drains took 2.6 to 4.7 s, and one 6.9 s, while Ctrl-Cs were in their graces. A drain waited for the whole grace of any that had come through its node, though that might be an hour.
At its deadline it now leaves those that are on their jobs' records to the coordinators, as a crash would. The case is `long-grace-holds-up-no-deadline`.
With both (seed 215264), all twelve drains kept their time.
