# clients-1304: counts were 0 and `exact` if the first coordinator lost power first

Two frames failed, and their job ended, between its death and the others'.

**Found by** an independent test of the mends to the history and to removed files.

**Cause.** Only that coordinator put on record that the job had needs ([clients-1004](clients-1004.md)).

**Fix.** Every coordinator does, and so does the job's origin.

**Test.** `counts-outlast-a-power-cut-that-took-a-coordinator-first`.
