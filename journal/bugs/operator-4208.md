# operator-4208: a new store never starts if the power fails as its first member begins

Found by an independent test of the operator's tools.

The first member had made its log and database, but written no entry. The other two were empty.

**Cause.** Since the mend of [guards-3706](guards-3706.md), a founder with a log but no entry passes for a seconder (src/cli/guard/guard.cc:70). It waits for a member that runs, and the others wait because it seconds (`compare_with_waiters`).

**Fix.** A member with a log but no entry removes it if both others wait with blank disks. No disk then has any data, and the three begin anew.

**Test.** `new-store-starts-though-the-power-fails-as-its-first-member-begins`.
