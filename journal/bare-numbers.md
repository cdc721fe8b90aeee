# Whom a number means

**The problem.** Inside the cluster an ID is a number and a birth, so a late message cannot hit a successor. But users type bare numbers, and a
kill used to stay bare until it reached a tracker or the process. The simulator showed a client's abandoned attempt killing the number's next
owner, in about one run in 5,000 with tiny ID spaces. We excused it in the checker, as "what Unix does". That was wrong: on Unix no signal
arrives after `kill` has returned.

**It was wider than we knew.** Reading the code for the fix turned up three more ways, none of which needs a client. We reproduced the first and the last:

- A script's `kill` went to a cached node with the bare number. If that node was slow, a second copy went round it, and the first could arrive
  after the call. Scenario `late-copy` shows this on the old code with each seed that we tried. Presumably the random schedules never had a slow link, a stale cache
  and a reuse on the cached node all at once.
- A call that is made again after its node died looked the number up again, so two owners could each get it. The checker counted "twice" for
  each process and not for each call. For a kill of one process it now does both.
- A terminal kept its foreground group as a bare number, which could outlast the group. With the fix taken out, the number's next owner
  is hung up in `Client.AGroupIsNotHungUpForHavingTheNumberOfOneThatDiedInTheForeground`.

**Options.**

| | Cost | Exact? |
|---|---|---|
| Keep a freed number out of use for a while | None | No: a pause can be longer |
| Send the cached whole ID at once, and look up only if that bounces | None | No. If the cached node dies and the number has a new owner, nobody can tell whether the old one had the signal |
| Make a cache entry a claim, which pins the number | Claims at the origin for every stranger signalled, and three calls before one is safe to use | Yes |
| **Resolve the number first, and send signals only to whole IDs** | A round trip to the tracker, unless this node has a stake in the number | Yes |

The first three were reasoned about and not built, and the costs that follow are counted from the code, not timed. With the last, a child, a job's leader and any group with a member here cost nothing extra. The
first kill of a stranger costs what it did, since the answer also says where it is. Repeated kills of a stranger take two round trips where they took one.
A probe (`kill -0`) is harmless, and keeps the short way.

The resolved ID is written where a repeat will find it: in the client, or in the calling process's own record before anything is sent. A silent
tracker is bypassed by a broadcast, as before, but broadcasts are now numbered, because an answer to an earlier one may name a predecessor.

**What remains** is Unix's own race: a *new* command that names a number means whoever has it by then, even under an old `--request-id`. And a
terminal knows the whole ID only of a group that its caller, the caller's parent or a child is in or led, which should cover what shells do.

The checker's excuse is gone. Scenarios `abandoned-kill` and `late-copy` fail on the old code, and so does the plant `signal-by-number`.
