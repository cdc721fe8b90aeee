# clients-6119: vp attach goes on after its reader has gone

Found by an independent test of the clients.

`vp attach J | head` does not return until a detached job has ended, though that goes on writing.

**Cause.** `OutputFile::copy_from` took `EPIPE` for success.

**Fix.** `vp attach` leaves with 141, as `vp logs` does. The job goes on.

**Test.** `attach-ends-when-its-reader-has-gone`.
