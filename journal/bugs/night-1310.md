# night-1310: a helper's needs failed beside idle devices

Found by an independent test of the fixes to retries.

**Cause.** A helper always took a count from its own hold.

**Fix.** It does so only if the rest of the farm has too few.

**Test.** `helpers-needs-wait-for-a-free-device`.
