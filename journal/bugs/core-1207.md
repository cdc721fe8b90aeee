# core-1207: during a move

During a move, STOP or KILL can overtake TERM.

**Found by** an independent test of the core.

**Cause,** from reading. The core holds a real program's fatal signal while the gate is shut (`signal_gate.cc:101`), and acts on STOP and KILL at once.

**Open.** No fix has been tried. It is shown by `sigterm-is-not-overtaken-during-a-move`.
