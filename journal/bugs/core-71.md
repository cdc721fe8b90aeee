# core-71: an orphan that was made just after `PR_SET_CHILD_SUBREAPER` had returned went to init

The news went down the family one generation at a time, and the call did not wait for it.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

It now returns once every descendant has answered. It takes a round trip for each generation, and waits for the verdict on a silent node that has one.
An orphan's `getppid` also asks, while its adoption is undecided, and so no longer names a subreaper that has ended.

The case is `subreaper-gets-an-orphan-that-is-made-as-its-call-returns`, and the simulator holds every subreaper to it.

A process that a nearer subreaper adopts during the call may miss the news; that has not been staged.
A `getppid` that overlapped both the call and its parent's exit could answer 1 although the subreaper adopted the caller. It now asks again if its answer is not the parent that the caller has by then.
The scenario is `adopted-while-asking`.
The limit of eight subreapers is [programs-76](programs-76.md).
