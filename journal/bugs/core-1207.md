# core-1207: during a move, STOP or KILL overtook TERM

Of 200 children that were sent TERM and then STOP, 178 were left stopped.

**Found by** an independent test of the core.

**Cause.** Only its agent knows whether a signal is fatal to a real program, and it takes none while the program is held. The core acts on STOP and KILL at once. A slow agent has the same effect as a move.

**Fix.** The stand-in notes which signals were pending when STOP or KILL came. If the first of those is fatal, the program ends by it. The agent decides that, or, once the program is frozen, the daemon, from the image's list of fatal signals.
To open the gate during a freeze would not do: the threads' masks are ours then, and the agent may take nothing from the queue once it has sent the image.

**Tests.** `sigterm-is-not-overtaken-during-a-move` and `sigterm-is-not-overtaken-by-sigkill`.

**Cost.** A freeze reads each thread's status once more. The daemon's message `State` has a new field. STOP and KILL still pass a signal that has a handler, as on Linux, and whatever waits behind it.
