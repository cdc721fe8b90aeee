# operator-1005: `vp undrain MACHINE` gave 0 and left a node closed

Found by an independent test of the operation of 0.3.0.

One of the machine's daemons was stopped at the time, and came back drained.

**Cause.** Nodes that are out were passed over in silence.

**Fix.** The command opens the others, names each that it missed, and gives 75.

**Tests.** `undrain-of-a-machine-opens-all-its-nodes-or-says-not`.

**Cost.** None.
