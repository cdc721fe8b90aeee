# room-8: the operator's default need was skipped for `vp run ./wrapper`

With `nuke: -r nuke=1` and one licence, two `vp run ./nuke` ran at once if the wrapper was a `#!/bin/sh` script.

**Found by** an independent review of version 0.2.0 (f0d7619).

A default need was applied where a shell or a real program executes something. A job's first script is given straight to `vsh`, and so passed neither place.

A job's first shell now looks up its script's name, and runs itself again under that need.

The case is `default-need-holds-for-a-script-that-is-the-whole-job`. Such a script is read on the node that grants the room, and not by the client.
