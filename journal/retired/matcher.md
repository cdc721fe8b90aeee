# Tests changed with the matcher's books

- `Recovery.AReaderIsKilledAndAWriterFailsIfThePathNowMeansAnotherFile` forked its reader after the crash, onto a random node. If that was the crashed one, the reader was rightly "killed by node failure", and the test failed.
  Any new message shifts the simulator's random numbers, so it passed by the luck of its one seed. The reader now goes to a healthy node before the crash. It reads at the same moment, the assertions are the same, and ten seeds run.
- `lossy-workers-leave-the-others-busy` runs only in `make cases`, to save `make test` half a minute. It has not been seen to fail since the fix. `lossy-coordinator-gives-up-its-seat` stays in `make test`, and makes the same demand once its two lossy machines are plain workers.
