# checks-11: five stated invariants had no assertion

Nothing records which five were meant. These five had none, and can be checked cheaply on one node, so that no user and no peer can trip them.

| Stated in | Asserted |
|---|---|
| `own_answers.cc` | When a clone has been made, the routine did not know the PID |
| `shortcuts.cc` | When a clone that shares descriptors or memory has been made, the program has no shortcut |
| `outflow.h` | No second conduit is opened |
| `exposure.h` | A pipe takes a stretch of another node's output only when it is exposed, and no reader is assured |
| `holds.h` | At each release, the total that is tested against the node's capacity agrees with the holds |

**Found by** an independent review of version 0.2.0 (f0d7619).

Others that are stated still have no assertion of their own, such as those of `debts.h`, `orphaned_groups.h`, `home.h` and the ledger's. Most speak of several nodes at once, and only simulated clusters can judge them.

**Cost.** A comparison or two at each of those places.
