# limits-4: a retried kill was delivered twice

The mark that makes a repeat harmless expired after nine to ten minutes, so a `vp kill` repeated later under the same `--request-id` ran the trap again.

**Found by** an independent review of version 0.2.0 (f0d7619), which staged what was already on record as a limit.

The marks of clients' calls now last as long as their process, group, session or job. Those of processes' own calls, which are never repeated so late, expire as before.
The case is `kill-retried-much-later-is-not-delivered-twice`, which takes 11 minutes. `tests/client/late_repeat_test.cc` does it on a simulated clock, for a process, a group and a job.
A target that has had many kills carries up to 4,096 more marks when it moves.

A target keeps only the latest 4,096 marks that are over nine minutes old, and at first a repeat of an older one was delivered again. Now it is refused with status 75.
The mark of an ID that the user chose leaves a trace in a Bloom filter of 64 KiB, which moves with the marks. A trace cannot prove a delivery, so it gives a refusal and not success.
An ID that `vp` made up carries its time, and `vp` refuses it after eight minutes. So a kill without `--request-id` is never refused for a trace.
`LateRepeat.IsRefusedOnceTheTargetHasHadTooManyOtherKills` and the case `kill-is-not-repeated-under-an-id-that-is-too-old` show the two.

That costs availability. A made-up ID is refused even if its mark is still there, or if the repeat's machine has a clock that is eight minutes wrong. By calculation, a new ID is taken for
a forgotten one once in 6,000 times when its target has forgotten 10,000, and once in 65 when it has forgotten 50,000.

**A reused number.** Marks end with their target, so a repeat that named a number which had since been reused reached its new owner. That takes a million forks on one node.
The ID that `vp` prints after status 75 now ends with the birth of each target. For an ID of the user's own, the coordinators note the first target (`KillTargets`), and a repeat for another
gets "no such process". They hand the table to each new coordinator. Such a kill costs a round trip to a majority of them, and waits while there is none.
The cases are `repeated-kill-spares-the-next-owner-of-its-number`, `repeated-kill-spares-the-next-owner-though-coordinators-restart` and `kill-that-vp-named-spares-the-next-owner-of-its-number`.

The node that a kill was sent through keeps the answer too, and hands it to each new coordinator. The case is `repeated-kill-spares-the-next-owner-though-all-coordinators-died`.

**That table was not enough.** It was in memory, and held a user's latest 65,536 IDs. If the node died with all the coordinators, or the ID was older, a repeat still reached the next owner.

| Option | Result |
|---|---|
| Refuse every unknown ID once the table has been lost | Sound, but nothing says when to stop refusing. After one restart of the farm, no named kill would ever work again |
| Have the target's origin remember | It can die with the others |
| Let an ID expire after a day | A later repeat would be delivered twice |
| One key in etcd for each ID | Unbounded, so any user could fill the store |
| **A fixed number of pages in etcd for each user** | Chosen |

**Mended, and refused aloud beyond that.** A kill under an ID of the user's own is sent only once its target's birth is in etcd. The ID's hash chooses one of 8,192 pages. A page has its latest 16 IDs whole,
and a Bloom filter of 512 bytes for all earlier ones, which is never cleared. A repeat that is found only in the filter gets 75. So an old ID is never taken for a new one. The copying among coordinators is gone.
One coordinator writes, for each user at most 200 times a second, which bounds a user at 7 MB of keys and about 50 MB of history between two compactions.
Tests: `repeated-kill-spares-the-next-owner-though-its-node-died-with-the-coordinators`, `LateRepeat.APageOfTargetsNeverTakesAnOldCallForANewOne` and `LateRepeat.IsNotMeantForANewOwnerAfterEveryNodeHasRestarted`.

**What it costs.** Such a kill gives 75 while etcd has no majority. That had been the reason to reject etcd, but no copy in memory can keep the promise, and a kill without `--request-id` still needs no store.
By calculation, a new ID is taken for a forgotten one once in 6,000 times when its user has made a million, and once in 45 at four million. It is then refused, and the message says to choose another.
