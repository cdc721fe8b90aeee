# core-305: `vp drain MACHINE` gave 0 with processes on that machine

One of the machine's daemons restarted during the drain, came back open to work, and took the tied process that its neighbour could not send away.

**Found by** an independent test of the operator's tools.

The nodes were listed only once. They are now listed again at the end, and the drain is repeated until no new one has appeared. The case is `drain-of-a-machine-is-not-done-while-a-restarted-node-has-its-work`.
