# clients-4801: a lock on a side file costs a frame its receipt on a farm

Found by an independent test of the fixes to the clients.

On a farm, a `need -o` that locks a file opened with `9>lock` is rendered again in every later attempt, with no notice.

**Cause.** On a farm, `identify` has the file described before each lock, and `account_for_side_stream` counts every `FileCall` as a use. `need-that-only-holds-a-side-stream-is-skipped` runs on one machine, where `identify` returns at once.

**An earlier mend.** The question that `flock` asks is marked, and is not counted.

**That left it open** for a record lock: `need-that-takes-a-record-lock-on-a-side-file-is-skipped`. The program is lent the real descriptor for it, and what it then writes is not seen. A receipt might lose that output in silence, which is worse than a frame rendered twice.

**Fix.** A written file has no proxy now. It is looked at once, when the need ends, by [the rules for descriptors](../frames.md#descriptors).

**Test.** `need-that-takes-a-record-lock-on-a-side-file-is-skipped`.
