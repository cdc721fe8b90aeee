# Tests that changed with the ledger

| Test | Change | Why |
|---|---|---|
| `lost/jobs-status-outlasts-an-upgrade` | Starts on what release 0.2.0 really stored, with no option, and also checks counts, settings and a rerun | It cut bytes out of the present build's records, which no longer go by position |
| `StoredRecord.ThatCanBeReadInBothLayoutsIsReadInItsOwn` | Spells out the same 30 old records | It made them from the live struct. `RecordedStore.HasItsJobs` now covers the other layout |
| `test_a_farm_that_is_stopped_as_a_whole_takes_a_new_protocol_and_keeps_its_jobs_records` | No `--replace-coordinators` | An upgrade must work without it |
| `LedgerTest.AStatusThatIsSlowToReachTheCoordinatorsIsNotTakenForNodeFailure` | A bystander now dies while the status is on its way, not 9 s before | A job whose first process lives is no longer watched, so the old timing held no inquest, which the test demands |
| `finished-job-keeps-its-counts-though-its-origin-dies-with-all-coordinators` | Also accepts a notice that the counts may be short | No copy of them is left ([room-408](../bugs/room-408.md)) |
| `test_jobs_that_would_fill_the_store`, `one-users-notices-do-not-fill-etcd` | The environment has as many random bytes as it had copies of one letter | Plans are now compressed, so the old ones took no room |
| `crash-with-cgroup` | Keeps the package's `TimeoutStopSec` of 90 s, where it set 5 | The restart must not wait for that frame at all |
