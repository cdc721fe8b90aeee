# clients-6113: a job's first script is not found by its name

Found by an independent test of the clients.

`pgrep -x`, `pidof -x` and their kin do not find a job's first `#!/bin/sh` script, or its subshells, by its name.

**Cause.** A managed shell's `comm` is `vsh`, from the first word of its command (`initial_state`, `src/shell/run/start.cc`). On Linux it is the name of the script.

**Fix.** `/proc` names a managed shell after the script in its command line. So it does for `vsh script` too, where Linux would say `vsh`.

**Test.** `jobs-first-script-is-found-by-its-name`.
