# clients-1102: `vp wait` named an output file that could not be made

It said that what a job wrote after its client had gone "was sent to" a file that did not exist.

**Found by** an independent test of the clients.

**Cause.** The notice was given as the first write began.

**Fix.** It is given when a write has succeeded, before the writer hears of that.

**Test.** `wait-names-no-output-file-that-could-not-be-made`.
