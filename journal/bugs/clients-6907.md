# clients-6907: set +p is refused

Found by an independent test of the fixes for clients-6115. **Open.**

A script that begins `#!/bin/sh -p` gives 2 at `set +p`, and has no `p` in `$-`. `-o privileged` is refused too.

**Cause.** `read_command_line` (`src/shell/run/start.cc:186`) passes over `-p`, but `Options` does not know it.

**Test.** `script-for-sh-p-can-turn-it-off`.
