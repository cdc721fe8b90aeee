# clients-4801: a lock on a side file costs a frame its receipt on a farm

Found by an independent test of the fixes to the clients. **Open.**

On a farm, a `need -o` that locks a file opened with `9>lock` is rendered again in every later attempt, with no notice.

**Cause.** On a farm, `identify` (`src/native/calls/file_locks.cc:371`) has the file described before each lock, and `account_for_side_stream` (`src/streams/holder/calls.cc:58`) counts every `FileCall` as a use. `need-that-only-holds-a-side-stream-is-skipped` runs on one machine, where `identify` returns at once.

**Test.** `need-that-locks-a-side-file-on-a-farm-is-skipped`.
