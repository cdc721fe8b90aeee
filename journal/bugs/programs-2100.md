# programs-2100: a `kill` of over 64 operands in `vsh` keeps no order among them

**Open.** It is what remains of [core-1209](core-1209.md). Nor does a shorter one, of a signal that stops, continues or is ignored by default. The case is `long-kill-signals-its-operands-in-order`.

In turn, a script that starts and kills 20,000 children [took 1.75 s, against 0.30](../other-shapes.md), on one machine. A network would add seconds, and a trap's `kill $pids` would outlast the grace of Ctrl-C.
To be both quick and exact, the list would have to travel as a wave, ahead of every effect. That was not built.
