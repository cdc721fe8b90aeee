# guards-3706: a restored store stayed down if the seconder rebooted as its etcd started

Found by an independent test of the mend of [operator-3305](operator-3305.md).

**Cause.** The guard knew a seconder by its lack of a database, and etcd makes an empty one at once.

**Fix.** A seconder is a member with an ID, no entry in its log, and none in its database.

**Test.** `restored-store-returns-though-a-member-reboots-as-it-starts`.
