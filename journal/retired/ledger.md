# Tests that changed with the ledger

| Test | Change | Why |
|---|---|---|
| `lost/jobs-status-outlasts-an-upgrade` | Starts on what release 0.2.0 really stored, with no option, and also checks counts, settings and a rerun | It cut bytes out of the present build's records, which no longer go by position |
| `StoredRecord.ThatCanBeReadInBothLayoutsIsReadInItsOwn` | Spells out the same 30 old records | It made them from the live struct. `RecordedStore.HasItsJobs` now covers the other layout |
| `test_a_farm_that_is_stopped_as_a_whole_takes_a_new_protocol_and_keeps_its_jobs_records` | No `--replace-coordinators` | An upgrade must work without it |
