# operator-4207: a restored etcd stays down if its second member loses its disk as it starts

Found by an independent test of the operator's tools.

One snapshot was restored on all three. The source ran alone, and both others waited for ever.

**Cause.** The third member keeps the plan that it made from the source's last answer, and waits for the seconder (`take_part`, src/cli/guard/guard.cc:172). That one cannot hear the running source, so it has no plan, and begins to join. This is what is left of [operator-3305](operator-3305.md).

**Fix.** A restored member drops its plan when only an empty one still waits, and seconds the one that runs if that has data.

**A wrong guess.** That still failed one run in three, and we suspected the plan. The cause was in the mend of [operator-4200](operator-4200.md): etcd answered at once, but often hung up only seconds later. The asker now closes its own side first.

**Test.** `restored-store-returns-though-the-second-member-loses-its-disk-as-it-starts`.
