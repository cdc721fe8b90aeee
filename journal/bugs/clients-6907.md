# clients-6907: set +p is refused

Found by an independent test of the fixes for clients-6115.

A script that begins `#!/bin/sh -p` gives 2 at `set +p`, and has no `p` in `$-`. `-o privileged` is refused too.

**Cause.** `read_command_line` (`src/shell/run/start.cc:186`) passes over `-p`, but `Options` does not know it.

**Fix.** `privileged` is one of the shell's options. It changes nothing, since `vsh` never drops a privilege.

**Test.** `script-for-sh-p-can-turn-it-off`.
