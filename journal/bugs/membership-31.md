# membership-31: a shared file is lost with a home that dies before its deputy has heard of it

**How it showed.** `Recovery.ReadersGoOnFromWhereTheLastOneStopped` fails on seed 18, alone of 300, since a change to membership shifted the simulator's timing. The reader is told that its file is lost.

**Cause,** from the trace. The process leaves the file's home before the home has sent its first `UpdateFileRecord`. That message is lost on the wire, and the home crashes 330 ms later, before a repeat has arrived.

**Still open.** A holder on another node should be confirmed only once the deputy has the record.
