# core-9904: a trap that fails under `set -e` loses the signals behind it

Found by reading, when [core-4004](core-4004.md) was mended.

A signal that a `vsh` script traps was lost if it came during another trap, in which a command then failed under `set -e`.

**Cause.** Only `exit`, `exec` and `trap -` gave way to waiting traps. The check for `set -e` was thought not to be a step that can be taken again. It is, as it already was after any trap.

**Fix.** It gives way as `exit` does.

**What remains,** by reading. An error that ends the shell inside a trap, such as `${unset?}`, does not give way.

**Test.** `trapped-signal-is-not-lost-when-an-earlier-trap-fails`.
