# Tests changed with the matcher's books

- `Recovery.AReaderIsKilledAndAWriterFailsIfThePathNowMeansAnotherFile` forked its reader after the crash, onto a random node. If that was the crashed one, the reader was rightly "killed by node failure", and the test failed.
  Any new message shifts the simulator's random numbers, so it passed by the luck of its one seed. The reader now goes to a healthy node before the crash. It reads at the same moment, the assertions are the same, and ten seeds run.
