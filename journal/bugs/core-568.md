# core-568: an alarm went off early on a node whose wall clock was ahead

`perl -e 'alarm 60; exec @ARGV' need ...` was killed by SIGALRM before its frame ran.

**Found by** an independent test of the core's promises.

**Cause.** A managed process's alarm was a time on the wall clock, and was compared with that of whichever node had the process.

**Fix.** The core keeps it on its node's steady clock, and every message carries the time that is left. A real program's note of its alarm, which a managed process would take over, is made anew after each move.

**Tests.** `frame-with-an-alarm-outlives-a-node-whose-clock-is-ahead` and `moved-program-keeps-its-alarm-on-a-node-whose-clock-is-ahead`.

**Cost.** The time in which a move's last message is on its way is not counted. The alarm in that message, and in those to and from an agent, has another meaning, in the same layout.
The real program's note is still on its own machine's wall clock, so a step of that between `alarm` and the `exec` shifts the deadline. And a real program's move to another machine still tells by the two wall clocks how long it took.
