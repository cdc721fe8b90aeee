# clients-6115: a script for sh -p is refused

Found by an independent test of the clients.

A script that begins `#!/bin/sh -p` gives 2.

**Cause.** `parse_options` (`src/shell/run/start.cc`) does not know `-p`, which dash and bash accept.

**Fix.** `vsh` accepts `-p`. It asks a shell to keep its privileges, and `vsh` never drops them.

**Test.** `script-for-sh-p-runs`.
