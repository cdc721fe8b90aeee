# terminal-2: Ctrl-C did not end a loop of shots

In `for n in 1 2 3; do vp run ./shot $n; done`, Ctrl-C ended one shot and the next began. `vp` exited with 130, which tells bash
that the key was handled.

**Found by** an independent review of version 0.2.0 (f0d7619).

If the terminal sent `vp` SIGINT and the job's first process died of SIGINT, `vp` now dies of it too. A `vp` that leads its
session has no shell to tell, and exits with 130 as before. So does one that was sent the signal with `kill`.

`ctrl-c-ends-a-loop-of-shots` shows it.

It has no cost.
