# Tests that changed with the client's files and the logs' keepers

| Test | Change | Why |
|---|---|---|
| `wrong/attach-gives-input-to-a-job-that-began-with-none` | Retired, and later brought back as an expected failure. Its control stays, as `attach-gives-input-to-a-job-whose-pipe-had-ended` | Such a job now has the real `/dev/null` ([clients-265](../bugs/clients-265.md)) |
| `hung-up-job-keeps-the-part-that-it-cannot-hand-over`, `background-command-prints-after-the-shell-has-exited` | The part may also be in `vp-J.out` | Output goes there once the client has gone. They still fail if it is nowhere |
| `opening-of-two-programs-that-begins-to-append-overwrites-no-line` | The program may be refused, if the job fails, says why and keeps the other line | [files-210](../bugs/files-210.md) is refused aloud |
| `Behind.AChildsLastLineAndItsExitCostNoRoundTrip`, `Client.WritingAndEndingCostsTwoMessagesAndNoClose`, and two more scripts of `Behind` that need an exit to carry | Their shells end with a status of their own | A shell whose status is that of its last `echo` now asks the client first ([clients-555](../bugs/clients-555.md)). That is a real cost |
| `LostClient.ASpareCopyOfALineIsNotSaidToBeLostOnceItsJobHasEnded` | The child ends with `exit 0`. Its faults, times and assertions stay | It is about a line that goes with a status, which that of an `echo` no longer does |
