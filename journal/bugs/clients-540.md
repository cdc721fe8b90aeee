# clients-540: `vp attach` skipped the start of a detached job's next attempt

What the next attempt wrote before `vp attach` had followed it was not shown, with status 0. For a short attempt that was all of it.

**Found by** an independent test of the clients.

**Cause.** The client began at the end of the output file again for each attempt.

**Fix.** It goes on from where it was in that file.

**Test.** `attach-shows-the-start-of-the-next-attempt`.
