# jobs-9221: a hung frame of a lost script could not be skipped

It held up the next attempt, and `vp skip` said to try again then.

**Found by** an independent test of the clients.

**Cause.** Only a need could write the mark, and that had been lost.

**Fix.** Each attempt's room has the mark's path, so the frame's node writes it. An order for a frame that is between two attempts gives 75.

**Cost.** Each attempt of a named need in a job that can be run again stamps its inputs once more.

**Test.** `hung-frame-of-a-lost-script-can-be-skipped`.
