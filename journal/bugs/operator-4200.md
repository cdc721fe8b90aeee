# operator-4200: a restored etcd member erases its data if it reboots as the store starts

Found by an independent test of the operator's tools.

A snapshot was restored on one member, and the others started empty. That member rebooted just after its seconder had started. Two members then ran with empty logs, and no disk had the data.
With the snapshot on all three, two run with empty logs and the one that has the data waits for ever.

**Cause.** A restored member took whichever member ran for the source, though that may be its own seconder. The source, or the third member, then gave up its data for a second empty log. The mend of [operator-3305](operator-3305.md) brought this.

**Fix.** A restored member asks the one that runs which members it knows, as etcd's peers do. A seconder knows none. Beside one, the better of the two that wait starts, and neither gives up anything.

**Rejected.** To ask on the clients' port: etcd opens that only once it has a leader. To start beside any running member: two different snapshots would then part in silence.
A mark on the source's disk would be copied with the disk. Our first version looked for `[]`, but etcd answers `null`.

**Tests.** `restored-data-survives-a-reboot-of-the-only-member-that-has-it` and `restored-store-returns-though-the-first-member-to-start-reboots`, and over TLS `restored-farm-survives-a-reboot-as-it-starts`.
