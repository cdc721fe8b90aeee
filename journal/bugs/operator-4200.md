# operator-4200: a restored etcd member erases its data if it reboots as the store starts

Found by an independent test of the operator's tools.

A snapshot was restored on one member, and the others started empty. That member rebooted just after its seconder had started. Two members then ran with empty logs, and no disk had the data.
With the snapshot on all three, two run with empty logs and the one that has the data waits for ever.

**Cause.** `second_unheard_source` (src/cli/guard/guard.cc:192-200) takes whichever member runs for the source, though that may be its own seconder. The source, or the third member, then gives up its data for a second empty log. The mend of [operator-3305](operator-3305.md) brought this.

**Open.** Shown by `restored-data-survives-a-reboot-of-the-only-member-that-has-it` and `restored-store-returns-though-the-first-member-to-start-reboots`. Release 0.3.0 passes.
