# core-1209: `kill A B` in `vsh` can reach B first

`kill A B` in `vsh` can reach B first.

**Found by** an independent test of the core.

**Cause,** from reading. `shell/builtins/signals.cc:222` and `Calls::signal_each` send to all at once, and hold back no effects as a group's wave does.

**Open.** No fix has been tried. It is shown by `kill-signals-its-operands-in-order`.
