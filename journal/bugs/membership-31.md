# membership-31: a shared file was lost with a home that died before its deputy had heard of it

**How it showed.** `Recovery.ReadersGoOnFromWhereTheLastOneStopped` fails on seed 18, alone of 300, since a change to membership shifted the simulator's timing. The reader is told that its file is lost.

**Found by** a failing test.

**Cause,** from the trace. The process leaves the file's home before the home has sent its first `UpdateFileRecord`. That message is lost on the wire, and the home crashes 330 ms later, before a repeat has arrived.

**Fix.** A home confirms a new holder of a regular file only once each deputy has acknowledged a record.

**Test.** That seed, which the test always runs.

**Cost.** The first move or placement that takes a regular file off its node waits for the file to be measured, and for one more round trip.

The wait for the measurement is now bounded: see [streams-53](streams-53.md).
