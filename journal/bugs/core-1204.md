# core-1204: a stopped program ran while its move was being tried

A program went on writing after its parent had been told of its stop, in 90 stops of 100, while moves of it were tried and refused.

**Found by** an independent test of the core.

**Cause.** A freeze may give the program a respite in which to close a file. The daemon took a freezing program for halted, and the agent looked for a stop only outside a freeze.

**Fix.** The agent stops a freezing program too, and the parent is told only once it has halted.

**Test.** `stopped-program-does-not-run-while-its-move-is-tried`.
