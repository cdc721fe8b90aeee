# clients-2502: a long script had no copy while it was queued under a default need

If its file was rewritten and its node then failed, the next attempt gave 126.

**Found by** an independent test of the mends to the clients.

**Cause.** The copy of [clients-1409](clients-1409.md) was made only by the shell that reads the script.

**Fix.** It is made before the wait too.

**Test.** `queued-job-keeps-the-long-script-that-was-submitted`.
