# programs-2100: a `kill` of over 64 operands in `vsh` kept no order among them

It was what remained of [core-1209](core-1209.md). Nor did a shorter one, of a signal that ends no process.

**Fix.** The shortcut was taken out: `kill` takes any number of operands in turn. The case is `long-kill-signals-its-operands-in-order`.

**Cost.** A round trip for each living operand on another node. A script that starts and kills 20,000 children [took 1.75 s that way, against 0.30](../other-shapes.md), on one machine. That was not measured again.
To be both quick and exact, the list would have to travel as a wave, ahead of every effect.

SIGSTOP still goes to all at once, so that a shell which dies inside `kill -STOP A B` leaves both stopped and hung up (`DyingStopper`). By reading, A could see B stop. Two stagings with a lossy link did not show that.
