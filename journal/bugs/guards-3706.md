# guards-3706: A restored etcd stays down if its second member reboots just as it starts

Found by an independent test of the mend of [operator-2200](operator-2200.md), which brought it.

One snapshot was restored on all three. There was no majority after 20 s, and two members waited for each other.

**Cause.** etcd makes `snap/db` as it starts, so `standing_of` (src/cli/guard/guard.cc:69) no longer takes that disk for a seconder's. The third does not take its turn in `second_unheard_source`, since that disk has an ID.

**Test.** `restored-store-returns-though-a-member-reboots-as-it-starts`.
